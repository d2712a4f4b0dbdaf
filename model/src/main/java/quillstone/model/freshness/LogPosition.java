package quillstone.model.freshness;

/**
 * A place in one node's log.
 *
 * @param boot given by the controllers at each start, so that a rolled-back disk reuses no position
 */
public record LogPosition(long boot, long offset) implements Comparable<LogPosition> {
  @Override
  public int compareTo(LogPosition other) {
    return boot != other.boot ? Long.compare(boot, other.boot) : Long.compare(offset, other.offset);
  }
}
