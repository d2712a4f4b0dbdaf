package quillstone.consensus;

import static quillstone.consensus.RatisSettings.ENTRIES_PER_SNAPSHOT;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Says when a snapshot is due and how much of the log stays behind it, by entries and by bytes.
 * Owned by the thread that applies the log.
 */
final class LogBudget {
  /** Or the size of the last snapshot if that is more, so that snapshots at most double writes. */
  static final int BYTES_PER_SNAPSHOT = 8 << 20;

  /** For a follower that is a little behind, and would otherwise need the snapshot. */
  static final int KEPT_BYTES = BYTES_PER_SNAPSHOT / 2;

  private static final int KEPT_ENTRIES = ENTRIES_PER_SNAPSHOT / 4;

  /**
   * A controller applies nothing while it takes a snapshot. Each has a period of its own, shorter
   * by so many entries for each place in their order, so that one of the others can answer reads.
   */
  private static final int ENTRIES_PER_PLACE = 199;

  private final int period;
  private final Queue<Integer> keptSizes = new ArrayDeque<>();
  private long keptBytes;
  private long entriesLeft;
  private long bytesLeft;

  LogBudget(int place) {
    period = ENTRIES_PER_SNAPSHOT - place * ENTRIES_PER_PLACE;
    renew(0);
  }

  /** A snapshot covers all that has been applied. */
  void renew(int snapshotBytes) {
    entriesLeft = period;
    bytesLeft = (long) Math.max(BYTES_PER_SNAPSHOT, snapshotBytes) * period / ENTRIES_PER_SNAPSHOT;
  }

  void applied(int entryBytes) {
    entriesLeft--;
    bytesLeft -= entryBytes;
    keptSizes.add(entryBytes);
    keptBytes += entryBytes;
    while (keptSizes.size() > KEPT_ENTRIES || keptBytes > KEPT_BYTES) {
      keptBytes -= keptSizes.remove();
    }
  }

  boolean isSpent() {
    return entriesLeft <= 0 || bytesLeft <= 0;
  }

  /** How many of the last applied entries stay in the log. */
  int keptEntries() {
    return keptSizes.size();
  }
}
