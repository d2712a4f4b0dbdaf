package quillstone.engine.search;

/** A search is past one of its limits. The message is for the client. */
final class TooMuchWorkException extends RuntimeException {
  TooMuchWorkException(String reason) {
    super(reason, null, false, false);
  }
}
