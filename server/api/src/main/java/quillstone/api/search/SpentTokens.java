package quillstone.api.search;

import java.util.LinkedHashMap;

/** The latest {@link ScrollTokens} that one coordinator has seen spent. Thread-safe. */
final class SpentTokens {
  /** About 5 MB. A client sends its first id again long before so many scrolls have begun. */
  private static final int MOST = 1 << 16;

  private final LinkedHashMap<Long, Long> spenders = new LinkedHashMap<>();

  /** Whether no other spender came first. */
  synchronized boolean spend(long token, long spender) {
    Long first = spenders.putIfAbsent(token, spender);
    if (spenders.size() > MOST) {
      spenders.pollFirstEntry();
    }
    return first == null || first == spender;
  }

  synchronized void giveBack(long token, long spender) {
    spenders.remove(token, spender);
  }
}
