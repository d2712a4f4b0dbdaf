package quillstone.search.account;

/** A search is past one of its limits, on any replica. The message is for the client. */
public final class TooMuchWorkException extends RuntimeException {
  public TooMuchWorkException(String reason) {
    super(reason, null, false, false);
  }
}
