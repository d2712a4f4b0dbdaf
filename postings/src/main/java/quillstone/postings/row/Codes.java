package quillstone.postings.row;

/**
 * How a row spells its tokens in 16-bit units. The earliest terms of a dictionary, which tend to be
 * the commonest, take one unit. The rest take a lead and a trail unit, as in UTF-16. No unit has
 * two meanings, so a term or a phrase occurs exactly where its units do.
 */
public final class Codes {
  /** Units below this stand for that many empty positions. */
  static final int FIRST_TERM = 0x100;

  static final int FIRST_LEAD = 0xC000;
  private static final int FIRST_TRAIL = 0xE000;
  private static final int HALF_BITS = 13;
  private static final int HALF_MASK = (1 << HALF_BITS) - 1;

  /** The most terms that one dictionary's rows can tell apart. */
  public static final int MAX_TERMS = 1 << (2 * HALF_BITS);

  private Codes() {}

  /** Writes a term's one or two units, and returns where the next term goes. */
  public static int write(int term, short[] units, int at) {
    if (term < FIRST_LEAD - FIRST_TERM) {
      units[at] = (short) (term + FIRST_TERM);
      return at + 1;
    }
    units[at] = (short) (FIRST_LEAD + (term >>> HALF_BITS));
    units[at + 1] = (short) (FIRST_TRAIL + (term & HALF_MASK));
    return at + 2;
  }

  static int term(int lead, int trail) {
    return (lead & HALF_MASK) << HALF_BITS | (trail & HALF_MASK);
  }
}
