package quillstone.client;

import java.io.IOException;

/** No coordinator answered a call. */
public final class NoAnswerException extends IOException {
  private final boolean sent;

  NoAnswerException(String message, boolean sent) {
    super(message);
    this.sent = sent;
  }

  /** If true, a write may or may not take effect. If false, it never left the client. */
  public boolean sent() {
    return sent;
  }
}
