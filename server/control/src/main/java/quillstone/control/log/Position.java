package quillstone.control.log;

import java.time.Instant;

/**
 * A place in the controllers' log. The order is the one by which Raft compares the ends of logs.
 *
 * <p>The high bits of a term are its <em>era</em>. Only an operator who accepts the loss of
 * committed entries starts a new one, so within an era an index names one entry for good.
 *
 * <p>Two losses from one copy of the controllers have nothing in common to count by. So the high
 * bits of an era are the time of day, and only its low bits count losses.
 */
public record Position(long term, long index) implements Comparable<Position> {
  /** Before the first entry. */
  public static final Position START = new Position(0, -1);

  private static final int ERA_SHIFT = 32;
  private static final int COUNT_BITS = 5;
  private static final long COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final long ORIGIN_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /** Less than it takes to start every node, put the controllers back, and be asked again. */
  private static final long TICK_MILLIS = 16_000;

  /** Over 30 years. It leaves a term room for a million more losses. */
  private static final long MAX_TICKS = (1 << 26) - (1 << 15);

  public static long eraOf(long term) {
    return term >>> ERA_SHIFT;
  }

  /** The first term of the era that follows this term's. */
  public static long nextEra(long term) {
    return (eraOf(term) + 1) << ERA_SHIFT;
  }

  /** The first term of an era that follows both this term's and any that was begun earlier. */
  public static long nextEra(long term, long clockMillis) {
    long ticks = Math.clamp((clockMillis - ORIGIN_MILLIS) / TICK_MILLIS, 0, MAX_TICKS);
    long byClock = (ticks << COUNT_BITS) | (eraOf(term) & COUNT_MASK);
    return nextEra(Math.max(term, byClock << ERA_SHIFT));
  }

  /** How many losses are known to have been accepted from one era to a later one. */
  public static long lossesBetween(long earlierEra, long laterEra) {
    return (laterEra - earlierEra) & COUNT_MASK;
  }

  public long era() {
    return eraOf(term);
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  public Position max(Position other) {
    return reaches(other) ? this : other;
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
