package quillstone.control.log;

/**
 * A place in the controllers' log. The order is the one by which Raft compares the ends of logs.
 *
 * <p>The high bits of a term are its <em>era</em>. Only an operator who accepts the loss of
 * committed entries starts a new one, so within an era an index names one entry for good.
 */
public record Position(long term, long index) implements Comparable<Position> {
  /** Before the first entry. */
  public static final Position START = new Position(0, -1);

  private static final int ERA_SHIFT = 32;

  public static long eraOf(long term) {
    return term >>> ERA_SHIFT;
  }

  /** The first term of the era that follows this term's. */
  public static long nextEra(long term) {
    return (eraOf(term) + 1) << ERA_SHIFT;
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
