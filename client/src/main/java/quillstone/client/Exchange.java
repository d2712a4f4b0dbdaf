package quillstone.client;

/** A request on its way to one coordinator. Exactly one of the two callbacks is called, once. */
interface Exchange {
  Request request();

  void answered(Response response);

  /** If {@code sent} is false, no byte of the request left the client. */
  void failed(String reason, boolean sent);
}
