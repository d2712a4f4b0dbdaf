package quillstone.model.document;

/**
 * Makes and reads {@link Version#writeId}s. That of a copy between collections has a prefix of 12
 * bits, the low 18 of its source's id, and 34 random ones. So a copier can tell clients' writes
 * from its own, at no cost in any format.
 */
public final class WriteIds {
  private static final int RANDOM_BITS = 34;
  private static final int SOURCE_BITS = 18;
  private static final long PREFIX = 0xc0bL;

  private WriteIds() {}

  public static long ofClient(long random) {
    return Stamp.of(0, 0, isCopy(random) ? ~random : random).unique();
  }

  public static long ofCopy(int source, long random) {
    return markOf(source) << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
  }

  static boolean isCopy(long writeId) {
    return writeId >>> (RANDOM_BITS + SOURCE_BITS) == PREFIX;
  }

  static boolean isCopyFrom(int source, long writeId) {
    return writeId >>> RANDOM_BITS == markOf(source);
  }

  private static long markOf(int source) {
    return PREFIX << SOURCE_BITS | (source & ((1 << SOURCE_BITS) - 1));
  }
}
