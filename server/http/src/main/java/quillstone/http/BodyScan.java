package quillstone.http;

import org.jspecify.annotations.Nullable;

/**
 * What a body's bytes show before they are parsed. It decides only where the request waits, so a
 * body that misleads it is still understood rightly.
 */
final class BodyScan {
  /** Enough of a line's letters to tell its action. */
  private static final int ACTION_LETTERS = 6;

  private final StringBuilder letters = new StringBuilder();
  private long lines;
  private boolean onlyRemovals;
  private boolean anyDelete;

  BodyScan(Lane lane) {
    this.onlyRemovals = lane == Lane.BULKS;
  }

  void add(byte[] bytes) {
    for (int i = 0; onlyRemovals && i < bytes.length; i++) {
      followAction(bytes[i]);
    }
    for (byte each : bytes) {
      lines += each == '\n' ? 1 : 0;
    }
  }

  long lines() {
    return lines;
  }

  /** The lane of a bulk that has had nothing but deletes and takedowns so far, or else null. */
  @Nullable Lane laneOfRemovals() {
    if (!onlyRemovals) {
      return null;
    }
    return anyDelete ? Lane.REMOVALS : Lane.TAKEDOWNS;
  }

  private void followAction(byte next) {
    if (next == '\n') {
      letters.setLength(0);
    } else if (letters.length() < ACTION_LETTERS && next >= 'a' && next <= 'z') {
      String start = letters.append((char) next).toString();
      boolean delete = "delete".startsWith(start);
      anyDelete |= delete;
      onlyRemovals = delete || "takedown".startsWith(start);
    }
  }
}
