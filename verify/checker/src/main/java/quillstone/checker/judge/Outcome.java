package quillstone.checker.judge;

import quillstone.checker.history.Event;
import quillstone.checker.history.Write;

/** What the manual says that a write's status means. */
public enum Outcome {
  PENDING,
  ACKNOWLEDGED,
  REFUSED,
  /** May take effect, but not over a later write. */
  TIMED_OUT,
  /** May take effect at any time. */
  UNKNOWN;

  public static Outcome of(Write write, int status) {
    return switch (status) {
      case 200, 201 -> ACKNOWLEDGED;
      case 404 -> write.kind() == Write.Kind.DELETE ? ACKNOWLEDGED : UNKNOWN;
      case Event.NOT_SENT, 400, 401, 403, 409, 410, 413, 429, 503 -> REFUSED;
      case 500 -> TIMED_OUT;
      default -> UNKNOWN;
    };
  }
}
