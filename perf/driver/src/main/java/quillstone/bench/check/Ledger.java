package quillstone.bench.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Share;

/**
 * The writes that one driver has sent, by document. No other driver writes those documents, and
 * each has at most one write in flight. Times are {@link System#nanoTime}. Safe for any thread.
 */
public final class Ledger {
  /** Stands for no revision: the document is deleted, taken down or not yet created. */
  public static final int ABSENT = -1;

  /** Older history is dropped. It must outlast any query, and the window of an {@link Audit}. */
  private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(4);

  /** Each range of numbers has its own table. To grow one of millions would stall a step. */
  private static final int RANGE_BITS = 14;

  /** 2 MB, of which a million documents use 125 KB. */
  private static final int FILTER_WORDS = 1 << 18;

  private static final long NEVER = Long.MAX_VALUE;

  /** What a write does. */
  public enum Action {
    PUT,
    DELETE,
    TAKEDOWN
  }

  /** How a write ended. */
  public enum Status {
    IN_FLIGHT,
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN
  }

  /** One write, linked to the document's earlier ones. */
  public static final class Entry {
    private final long number;
    private final int revision;
    private final Action action;
    private final long ordinal;
    private volatile Status status = Status.IN_FLIGHT;
    private volatile long acknowledgedNanos = NEVER;
    private volatile @Nullable Entry previous;

    private Entry(
        long number, int revision, Action action, long ordinal, @Nullable Entry previous) {
      this.number = number;
      this.revision = revision;
      this.action = action;
      this.ordinal = ordinal;
      this.previous = previous;
    }

    public long number() {
      return number;
    }

    public int revision() {
      return revision;
    }

    public Action action() {
      return action;
    }

    Status status() {
      return status;
    }

    long acknowledgedNanos() {
      return acknowledgedNanos;
    }

    private int liveRevision() {
      return action == Action.PUT ? revision : ABSENT;
    }
  }

  private final long loaded;
  private final long loadedNanos;
  private final Share share;
  private final Map<Long, Map<Long, Entry>> newest = new ConcurrentHashMap<>();

  /**
   * A bit for each document in {@link #newest}, which distant numbers share. It stays in the
   * processor's cache, and the map does not.
   */
  private final AtomicLongArray mayBeWritten = new AtomicLongArray(FILTER_WORDS);

  private final ArrayDeque<Entry> recentlyAcknowledged = new ArrayDeque<>();
  private long firstUnused;
  private long writesBegun;
  private boolean sealed;
  private boolean keepsAllHistory;

  /** A ledger for documents 0 to {@code loaded - 1} at revision 0, all loaded by this time. */
  public Ledger(long loaded, long loadedNanos, Share share) {
    this.loaded = loaded;
    this.loadedNanos = loadedNanos;
    this.share = share;
    this.firstUnused = loaded;
  }

  public long loaded() {
    return loaded;
  }

  public Share share() {
    return share;
  }

  /** From now on, for an audit that comes long after its answers. */
  public synchronized void keepAllHistory() {
    keepsAllHistory = true;
  }

  /** No document has this number or a higher one. */
  public synchronized long firstUnused() {
    return firstUnused;
  }

  /**
   * Records a write that is about to be sent. Returns null if the document cannot take it: another
   * is in flight, it may have been taken down, or there is nothing to remove.
   */
  public synchronized @Nullable Entry begin(long number, Action action) {
    if (sealed) {
      throw new IllegalStateException("the run was interrupted");
    }
    Entry last = newestOf(number);
    Entry standing = standing(last);
    int live = standing == null ? loadedRevision(number) : standing.liveRevision();
    if ((last != null && last.status == Status.IN_FLIGHT)
        || (standing != null && standing.action == Action.TAKEDOWN)
        || (action != Action.PUT && live == ABSENT)) {
      return null;
    }
    return add(number, (last == null ? loadedRevision(number) : last.revision) + 1, action);
  }

  /** Records how a write ended. The time must be taken after its answer arrived. */
  public synchronized void end(Entry entry, Status status, long nowNanos) {
    if (status == Status.ACKNOWLEDGED) {
      entry.acknowledgedNanos = nowNanos;
      recentlyAcknowledged.add(entry);
      while (!keepsAllHistory
          && nowNanos - recentlyAcknowledged.getFirst().acknowledgedNanos > HISTORY_NANOS) {
        recentlyAcknowledged.removeFirst().previous = null;
      }
    }
    Entry previous = entry.previous;
    if (status == Status.REFUSED && previous != null && previous.status == Status.REFUSED) {
      // A hit on a revision that has no entry is unwritten too, and overload makes long chains.
      entry.previous = previous.previous;
    }
    entry.status = status;
  }

  /** Whether no later write of the document has been sent. */
  public boolean isNewest(Entry entry) {
    return entry.equals(newestOf(entry.number));
  }

  /** What is wrong with this hit in a query sent at this time, or null if nothing is. */
  Violation.@Nullable Kind judge(long number, int revision, long sentNanos) {
    if (!share.owns(number)) {
      return null;
    }
    Entry last = (mayBeWritten.get(wordOf(number)) & (1L << number)) == 0 ? null : newestOf(number);
    for (Entry entry = last; entry != null; entry = entry.previous) {
      if (entry.revision <= revision) {
        boolean written = entry.liveRevision() == revision && entry.status != Status.REFUSED;
        return written ? null : Violation.Kind.UNWRITTEN_HIT;
      }
      if (entry.acknowledgedNanos < sentNanos) {
        return switch (entry.action) {
          case PUT -> Violation.Kind.SUPERSEDED_HIT;
          case DELETE -> Violation.Kind.DELETED_HIT;
          case TAKEDOWN -> Violation.Kind.TAKEN_DOWN_HIT;
        };
      }
    }
    return revision == loadedRevision(number) ? null : Violation.Kind.UNWRITTEN_HIT;
  }

  public synchronized long writesBegun() {
    return writesBegun;
  }

  /**
   * Every revision, {@link #ABSENT} included, that may have been live from this time on, until so
   * many writes had begun.
   */
  List<Integer> revisionsDuring(long number, long sinceNanos, long untilWritesBegun) {
    var revisions = new ArrayList<Integer>(2);
    for (Entry entry = standing(newestOf(number));
        entry != null;
        entry = standing(entry.previous)) {
      if (entry.ordinal < untilWritesBegun) {
        revisions.add(entry.liveRevision());
      }
      if (entry.acknowledgedNanos < sinceNanos) {
        return revisions;
      }
    }
    revisions.add(loadedRevision(number));
    return revisions;
  }

  long loadedNanos() {
    return loadedNanos;
  }

  /** Lets no more writes begin, and returns the history of each document, oldest write first. */
  synchronized Collection<Entry> seal() {
    sealed = true;
    var entries = new ArrayDeque<Entry>();
    for (Entry last : newest.values().stream().flatMap(range -> range.values().stream()).toList()) {
      for (Entry entry = last; entry != null; entry = entry.previous) {
        entries.addFirst(entry);
      }
    }
    return entries;
  }

  synchronized Entry add(long number, int revision, Action action) {
    var entry = new Entry(number, revision, action, writesBegun++, newestOf(number));
    newest.computeIfAbsent(number >> RANGE_BITS, _ -> new ConcurrentHashMap<>()).put(number, entry);
    mayBeWritten.set(wordOf(number), mayBeWritten.get(wordOf(number)) | (1L << number));
    firstUnused = Math.max(firstUnused, number + 1);
    return entry;
  }

  private static int wordOf(long number) {
    return (int) (number >>> 6) & (FILTER_WORDS - 1);
  }

  private int loadedRevision(long number) {
    return number < loaded ? 0 : ABSENT;
  }

  private @Nullable Entry newestOf(long number) {
    return newest.getOrDefault(number >> RANGE_BITS, Map.of()).get(number);
  }

  /** The newest write from this one back that was not refused. */
  private static @Nullable Entry standing(@Nullable Entry from) {
    Entry entry = from;
    while (entry != null && entry.status == Status.REFUSED) {
      entry = entry.previous;
    }
    return entry;
  }
}
