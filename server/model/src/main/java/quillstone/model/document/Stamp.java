package quillstone.model.document;

import java.util.Comparator;

/**
 * A write's place in its shard's order: the view, the logical clock, and a number no other write
 * has.
 */
public record Stamp(long view, long clock, long unique) implements Comparable<Stamp> {
  private static final Comparator<Stamp> ORDER =
      Comparator.comparingLong(Stamp::view)
          .thenComparingLong(Stamp::clock)
          .thenComparingLong(Stamp::unique);

  /**
   * The unique number of a stored {@linkplain Version#isProvisional provisional} stamp begins so.
   */
  private static final long PROVISIONAL = 0x9e3779L << 40;

  private static final long PREFIX = -1L << 40;

  /** The stamp of a new write, which is never provisional. */
  public static Stamp of(long view, long clock, long random) {
    return new Stamp(view, clock, (random & PREFIX) == PROVISIONAL ? ~random : random);
  }

  boolean isProvisional() {
    return (unique & PREFIX) == PROVISIONAL;
  }

  /** This stamp, moved below every one that a client's write can get: views begin at 1. */
  public Stamp beforeAllViews() {
    return new Stamp(0, clock, unique);
  }

  /** Compares the views and the clocks alone, which are all that a promise is about. */
  public int compareRounds(Stamp other) {
    return view != other.view ? Long.compare(view, other.view) : Long.compare(clock, other.clock);
  }

  @Override
  public int compareTo(Stamp other) {
    return ORDER.compare(this, other);
  }
}
