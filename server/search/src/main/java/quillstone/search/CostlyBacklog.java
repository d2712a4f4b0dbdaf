package quillstone.search;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import quillstone.search.ScheduledWork.Progress;

/**
 * The costly searches of a node, and what it has learnt of each {@link SearchKind}. Kinds take
 * turns, and so do the searches of one kind, so a flood takes only one kind's share. Guarded by the
 * scheduler's lock.
 */
final class CostlyBacklog {
  /** After so many costly searches in a row, the next of their kind is taken to be costly too. */
  private static final int COSTLY_STREAK = 3;

  /**
   * After so many late ones with no answer between them, fewer of the kind are let in at once. Each
   * must have come after the last was late, since one stall makes all that are here late together.
   */
  private static final int LATE_STREAK = 3;

  /** A search is late when it has only this share of its time left. */
  private static final double LATE_SHARE = 0.35;

  /** Lateness and refusals are forgotten after about this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(5);

  /** A costly search. */
  static final class Entry {
    final ScheduledWork work;
    private final Line line;
    private final long timeNanos;
    private final int generation;
    private long ranNanos;
    private boolean late;

    private Entry(ScheduledWork work, Line line, long timeNanos, long ranNanos) {
      this.work = work;
      this.line = line;
      this.timeNanos = timeNanos;
      this.generation = line.generation;
      this.ranNanos = ranNanos;
    }
  }

  /** One kind's searches. */
  private static final class Line {
    final Queue<Entry> waiting = new ArrayDeque<>();

    /** Those here that are not late. A late one is about to end, or its client has moved on. */
    int hopeful;

    int costlyStreak;
    int lateStreak;
    int generation;
    int limit = Integer.MAX_VALUE;
    boolean flooded;
    long refusedNanos;
    long troubledNanos;

    void forgive() {
      lateStreak = 0;
      limit = Integer.MAX_VALUE;
      flooded = false;
    }
  }

  private final Map<SearchKind, Line> lines = new HashMap<>();
  private final Queue<Line> turns = new ArrayDeque<>();
  private int size;

  /** Those that wait and those that run. */
  int size() {
    return size;
  }

  boolean hasWaiting() {
    return !turns.isEmpty();
  }

  /**
   * Whether a search of this kind should have no first turn. One that is not plain must earn it.
   */
  boolean suspects(SearchKind kind) {
    Line line = lines.get(kind);
    return line == null ? !kind.isPlain() : line.costlyStreak >= COSTLY_STREAK;
  }

  /** A search of this kind was answered in its first turn, so the kind is no flood. */
  void noteCheap(SearchKind kind) {
    Line line = lines.get(kind);
    if (line != null) {
      line.costlyStreak = 0;
      line.forgive();
    }
  }

  /**
   * Takes a search in, unless as many of its kind are here as can be in time. One always can.
   *
   * @param ranNanos the length of its first turn, or 0 if it has had none
   */
  boolean offer(ScheduledWork work, long ranNanos, long nowNanos) {
    Line line = lines.computeIfAbsent(work.kind(), _ -> new Line());
    line.costlyStreak =
        ranNanos == 0 ? COSTLY_STREAK : Math.min(COSTLY_STREAK, line.costlyStreak + 1);
    long timeNanos = work.remainingNanos();
    if (nowNanos - line.troubledNanos - MEMORY_NANOS > timeNanos) {
      line.forgive();
    }
    line.flooded &= nowNanos - line.refusedNanos < MEMORY_NANOS;
    if (line.hopeful >= line.limit && !work.isPart()) {
      line.flooded = true;
      line.refusedNanos = nowNanos;
      line.troubledNanos = nowNanos;
      return false;
    }
    add(new Entry(work, line, timeNanos, ranNanos));
    return true;
  }

  /** The search whose turn it is. It must come back through {@link #settle}. */
  Entry next() {
    Line line = turns.remove();
    Entry entry = line.waiting.remove();
    if (!line.waiting.isEmpty()) {
      turns.add(line);
    }
    return entry;
  }

  /**
   * Whether it is late, and keeps others of its kind out. Its refusal can then still be in time.
   */
  boolean isHopeless(Entry entry) {
    return entry.line.flooded && isLate(entry);
  }

  /**
   * Learns from a turn, and queues the search again unless it is over.
   *
   * @param firstTurnNanos what a search may need without being costly
   */
  void settle(Entry entry, Progress progress, long ranNanos, long firstTurnNanos, long nowNanos) {
    Line line = entry.line;
    entry.ranNanos += ranNanos;
    if (!entry.late && isLate(entry)) {
      entry.late = true;
      line.hopeful--;
      line.troubledNanos = nowNanos;
      if (entry.generation == line.generation) {
        line.generation++;
        line.lateStreak = Math.min(LATE_STREAK, line.lateStreak + 1);
      }
      if (line.lateStreak == LATE_STREAK) {
        line.limit = Math.max(1, Math.min(line.limit, line.hopeful) / 2);
      }
    }
    if (progress == Progress.UNFINISHED) {
      queue(entry);
      return;
    }
    line.hopeful -= entry.late ? 0 : 1;
    size--;
    if (progress == Progress.ANSWERED) {
      line.lateStreak = 0;
      line.flooded = false;
      line.limit = line.limit == Integer.MAX_VALUE ? line.limit : line.limit + 1;
      line.costlyStreak = entry.ranNanos < firstTurnNanos ? 0 : line.costlyStreak;
    }
  }

  /** Gives up all that wait. */
  void close() {
    while (hasWaiting()) {
      next().work.giveUp();
    }
  }

  private static boolean isLate(Entry entry) {
    return entry.work.remainingNanos() < LATE_SHARE * (double) entry.timeNanos;
  }

  private void add(Entry entry) {
    entry.line.hopeful++;
    size++;
    queue(entry);
  }

  private void queue(Entry entry) {
    if (entry.line.waiting.isEmpty()) {
      turns.add(entry.line);
    }
    entry.line.waiting.add(entry);
  }
}
