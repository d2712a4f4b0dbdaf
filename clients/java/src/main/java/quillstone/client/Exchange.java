package quillstone.client;

/**
 * A request on its way to one coordinator. Unless it is withdrawn, one callback is called, once.
 */
interface Exchange {
  Request request();

  /** How long the call had run when this attempt began, or 0 for its first. */
  default long elapsedNanos() {
    return 0;
  }

  /** A random number that the attempts of one call share, or 0. */
  default long callId() {
    return 0;
  }

  /** Whether it waits for as long as it hears of progress. */
  default boolean isPatient() {
    return false;
  }

  /** Some of the request has left, or some of the answer has come. It may be called many times. */
  default void moved() {}

  void answered(Response response);

  /** If {@code sent} is false, no byte of the request left the client. */
  void failed(String reason, boolean sent);
}
