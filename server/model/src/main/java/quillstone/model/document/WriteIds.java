package quillstone.model.document;

/**
 * Makes and reads {@link Version#writeId}s, which tell a copier where a write came from at no cost
 * in any format. That of a copy between collections has a prefix of 12 bits, the low 18 of its
 * source's id, inverted if its {@linkplain Version#hasMadeUpNumber number is made up}, and 34
 * random ones. That of a client's write has a prefix of 5, one bit if it named no version or
 * {@linkplain Version#carriesReceipt carries a receipt}, the low 10 of the collection's revision as
 * the write began, and 48 random ones.
 */
public final class WriteIds {
  private static final int RANDOM_BITS = 34;
  private static final int SOURCE_BITS = 18;
  private static final long PREFIX = 0xc0bL;
  private static final int CLIENT_RANDOM_BITS = 48;
  private static final int REVISION_BITS = 10;
  private static final long REVISION_MASK = (1 << REVISION_BITS) - 1;
  private static final long CLIENT_PREFIX = 0x1aL;

  private WriteIds() {}

  public static long ofClient(long revision, boolean unnumbered, long random) {
    long mark = kindOf(unnumbered) << REVISION_BITS | (revision & REVISION_MASK);
    long unsigned = random - Long.MIN_VALUE;
    return mark << CLIENT_RANDOM_BITS | unsigned >>> (Long.SIZE - CLIENT_RANDOM_BITS);
  }

  public static long ofCopy(int source, long random) {
    return ofCopy(source, false, random);
  }

  public static long ofCopy(int source, boolean madeUp, long random) {
    return markOf(madeUp ? ~source : source) << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
  }

  /** The unique number of the write's own ballots. A copy's differs from its write id. */
  public static long inBallots(long writeId) {
    return isCopy(writeId) ? writeId ^ 1 : writeId;
  }

  public static boolean isClients(long writeId) {
    return writeId >>> (CLIENT_RANDOM_BITS + REVISION_BITS + 1) == CLIENT_PREFIX;
  }

  static boolean isCopy(long writeId) {
    return writeId >>> (RANDOM_BITS + SOURCE_BITS) == PREFIX;
  }

  static boolean isCopyFrom(int source, long writeId) {
    return writeId >>> RANDOM_BITS == markOf(source) || isMadeUpFrom(source, writeId);
  }

  static boolean isMadeUpFrom(int source, long writeId) {
    return writeId >>> RANDOM_BITS == markOf(~source);
  }

  /** The latest revision under which a write may have begun that was stored in this view. */
  static long begunBy(long writeId, long view) {
    long mark = writeId >>> CLIENT_RANDOM_BITS;
    long revision = view - ((view - mark) & REVISION_MASK);
    return isClients(writeId) && revision >= 0 ? revision : view;
  }

  static boolean isUnnumbered(long writeId) {
    return writeId >>> (CLIENT_RANDOM_BITS + REVISION_BITS) == kindOf(true);
  }

  private static long kindOf(boolean unnumbered) {
    return CLIENT_PREFIX << 1 | (unnumbered ? 1 : 0);
  }

  private static long markOf(int source) {
    return PREFIX << SOURCE_BITS | (source & ((1 << SOURCE_BITS) - 1));
  }
}
