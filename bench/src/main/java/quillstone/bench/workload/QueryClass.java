package quillstone.bench.workload;

import java.util.Locale;

/** The kinds of query that are reported apart. */
public enum QueryClass {
  /** Any of 1 to 10 words. */
  OR,
  /** All of 2 to 10 words. */
  AND,
  /** 2 to 6 neighbouring words, not all of them common. */
  PHRASE,
  /** 2 to 4 neighbouring words, all among the 100 commonest. */
  COMMON_PHRASE,
  /** 2 to 5 words in required, optional and excluded clauses. */
  BOOLEAN,
  /** The same with 6 to 10 words. */
  LONG_BOOLEAN;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
