package quillstone.model.freshness;

/**
 * A place in one node's log.
 *
 * @param boot given by the controllers at each start, so that a rolled-back disk reuses no position
 */
public record LogPosition(long boot, long offset) implements Comparable<LogPosition> {
  /** The end of a log that was never written. */
  public static final LogPosition START = new LogPosition(0, 0);

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }

  public LogPosition max(LogPosition other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public int compareTo(LogPosition other) {
    return boot != other.boot ? Long.compare(boot, other.boot) : Long.compare(offset, other.offset);
  }
}
