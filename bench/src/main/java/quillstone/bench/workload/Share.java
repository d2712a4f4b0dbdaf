package quillstone.bench.workload;

/** One driver's part of a workload that {@code count} drivers run together, counted from 0. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("there is no driver " + (index + 1) + " of " + count);
    }
  }

  public boolean owns(long value) {
    return Math.floorMod(value, count) == index;
  }

  /** The first value from this one up that the driver owns. */
  public long firstFrom(long value) {
    return value + Math.floorMod(index - value, count);
  }
}
