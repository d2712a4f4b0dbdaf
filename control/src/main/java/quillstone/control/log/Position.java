package quillstone.control.log;

/**
 * A place in the controllers' log. The order is the one by which Raft compares the ends of logs.
 */
public record Position(long term, long index) implements Comparable<Position> {
  /** Before the first entry. */
  public static final Position START = new Position(0, -1);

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
}
