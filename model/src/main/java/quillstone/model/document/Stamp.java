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

  @Override
  public int compareTo(Stamp other) {
    return ORDER.compare(this, other);
  }
}
