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

  /** Some bytes of the answer have come. This may be called many times before a callback. */
  default void heard() {}

  void answered(Response response);

  /** If {@code sent} is false, no byte of the request left the client. */
  void failed(String reason, boolean sent);
}
