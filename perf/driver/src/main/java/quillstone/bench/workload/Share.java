package quillstone.bench.workload;

/** One driver's part of a workload that {@code count} drivers run together, counted from 0. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  /** Owns nothing: the writes of a driver that leaves them all to another. */
  public static final Share NONE = new Share(0, 0);

  public Share {
    if (index < 0 || index >= Math.max(1, count)) {
      throw new IllegalArgumentException("there is no driver " + (index + 1) + " of " + count);
    }
  }

  public boolean owns(long value) {
    return count > 0 && Math.floorMod(value, count) == index;
  }

  /** The first value from this one up that the driver owns. */
  public long firstFrom(long value) {
    return count == 0 ? Long.MAX_VALUE : value + Math.floorMod(index - value, count);
  }
}
