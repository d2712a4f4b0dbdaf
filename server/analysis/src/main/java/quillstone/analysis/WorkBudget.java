package quillstone.analysis;

/**
 * The work that one analyzer may do on one value. It grows with each character that is read, so no
 * pattern or pile of filters takes more than linear time. Owned by that analyzer's thread.
 */
final class WorkBudget {
  /** A step is one instruction of a pattern on one character, and takes 10 ns at worst. */
  private static final long STEPS_PER_CHAR = 2_000;

  private static final long MAX_STEPS = 5_000_000_000L;
  static final int STEPS_PER_TERM = 20;
  private static final int STEPS_PER_REPORT = 16 << 10;
  private static final int MAX_GROWTH = 4;

  /** So that a short value can have many synonyms. */
  private static final int FREE_CHARS = 2_048;

  private long chars;
  private long steps;

  /** It outlasts a value, so that many short ones add up. */
  private long unreported;

  void reset() {
    chars = FREE_CHARS;
    steps = 0;
  }

  void noteRead(long inAll) {
    chars = FREE_CHARS + inAll;
  }

  long charsRead() {
    return chars - FREE_CHARS;
  }

  void spend(long more) {
    steps += more;
    if (steps > Math.min(MAX_STEPS, STEPS_PER_CHAR * chars)) {
      throw new InvalidValueException(
          "its analyzer needs too many steps for this text: simplify its patterns and filters, or shorten the text");
    }
    report(more);
  }

  long spent() {
    return steps;
  }

  /** Tells the request of work. By itself that never refuses a stored value. */
  void report(long more) {
    unreported += more;
    if (unreported >= STEPS_PER_REPORT) {
      long done = unreported;
      unreported = 0;
      Rescans.report(done);
      AnalysisDeadline.report(done);
    }
  }

  void spendOnTerm(int length) {
    checkLength(length);
    spend((long) STEPS_PER_TERM + length);
  }

  /** Refuses a text or term that filters have made so long. */
  void checkLength(long length) {
    if (length > MAX_GROWTH * chars) {
      throw new InvalidValueException(
          "its analyzer makes this text over " + MAX_GROWTH + " times as long");
    }
  }
}
