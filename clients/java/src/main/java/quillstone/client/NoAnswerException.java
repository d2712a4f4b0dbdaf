package quillstone.client;

import java.io.IOException;
import java.util.OptionalInt;

/** No coordinator answered a call. */
public final class NoAnswerException extends IOException {
  private final boolean sent;
  private final int coordinator;

  NoAnswerException(String message, boolean sent) {
    this(message, sent, Router.NONE);
  }

  NoAnswerException(String message, boolean sent, int coordinator) {
    super(message);
    this.sent = sent;
    this.coordinator = coordinator;
  }

  /** The last that was tried, as {@link Client#sendTo} names it. Empty if the client was closed. */
  public OptionalInt coordinator() {
    return coordinator == Router.NONE ? OptionalInt.empty() : OptionalInt.of(coordinator);
  }

  /** If true, a write may or may not take effect. If false, it never left the client. */
  public boolean sent() {
    return sent;
  }
}
