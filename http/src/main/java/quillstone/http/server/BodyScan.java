package quillstone.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * What a body's bytes show before they are parsed. It decides only where the request waits and for
 * how long, so a body that misleads it is still understood rightly.
 */
final class BodyScan {
  private static final byte[] TIMEOUT = "\"timeout\"".getBytes(US_ASCII);

  /** Enough of a line's letters to tell its action. */
  private static final int ACTION_LETTERS = 6;

  private final boolean search;
  private final StringBuilder letters = new StringBuilder();
  private long lines;
  private boolean onlyRemovals;
  private int timeoutMatched;
  private volatile boolean namesTimeout;

  BodyScan(Lane lane) {
    this.search = lane == Lane.SEARCHES;
    this.onlyRemovals = lane == Lane.BULKS;
  }

  void add(byte[] bytes) {
    for (int i = 0; onlyRemovals && i < bytes.length; i++) {
      followAction(bytes[i]);
    }
    for (int i = 0; search && i < bytes.length; i++) {
      followTimeout(bytes[i]);
    }
    for (byte each : bytes) {
      lines += each == '\n' ? 1 : 0;
    }
  }

  long lines() {
    return lines;
  }

  /** Whether it is a bulk that has had nothing but deletes and takedowns so far. */
  boolean onlyRemovals() {
    return onlyRemovals;
  }

  /** Whether it is a search that may ask for a time of its own. Any thread may call it. */
  boolean namesTimeout() {
    return namesTimeout;
  }

  private void followAction(byte next) {
    if (next == '\n') {
      letters.setLength(0);
    } else if (letters.length() < ACTION_LETTERS && next >= 'a' && next <= 'z') {
      String start = letters.append((char) next).toString();
      onlyRemovals = "delete".startsWith(start) || "takedown".startsWith(start);
    }
  }

  private void followTimeout(byte next) {
    if (next != TIMEOUT[timeoutMatched]) {
      timeoutMatched = next == TIMEOUT[0] ? 1 : 0;
    } else if (++timeoutMatched == TIMEOUT.length) {
      timeoutMatched = 0;
      namesTimeout = true;
    }
  }
}
