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
  LONG_BOOLEAN,
  /** Any or all of 1 to 4 words, but not another. */
  EXCLUDED,
  /** Two or three groups of alternatives, with a phrase among them. */
  GROUPS,
  /** Two or three words near each other. */
  PROXIMITY,
  /** A prefix, and up to two words. */
  PREFIX,
  /** Any or all of 1 to 5 words, all among the 100 commonest. */
  COMMON_WORDS,
  /** Any of 30 to 120 words, pasted from a document. */
  PARAGRAPH,
  /** A document's title, or one word of it. Thousands may tie. */
  TITLE,
  /** Two to six groups of alternatives, which are words and phrases, and perhaps an exclusion. */
  LAWYER,
  /** The same with prefixes. */
  LAWYER_PREFIX,
  /** A query of any other class, sorted by date. */
  NEWEST_FIRST;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
