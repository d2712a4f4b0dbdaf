package quillstone.search.highlight;

import static quillstone.search.highlight.ByteLanes.equalTo;
import static quillstone.search.highlight.WordSignatures.CODE_BITS;
import static quillstone.search.highlight.WordSignatures.ROWS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.WordAnalyzer;
import quillstone.search.account.SearchAccount;

/**
 * Finds the words where a match may begin, under an analyzer whose terms need not look like their
 * words. It goes by their {@link WordSignatures}, so it analyzes only those that the process has
 * not met, and those that may match. One search owns it.
 */
final class WordSkimmer {
  /** A longer one is seldom met twice. */
  private static final int MAX_KEPT_CHARS = 64;

  private static final int MAX_KEPT_WORDS = 4096;
  private static final int TERM_BYTES = 100;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final WordAnalyzer analyzer;
  private final SearchAccount account;

  /** For each row, the columns of the terms with which a match may begin. */
  private final long[] sought = new long[ROWS];

  private final Map<String, WordAnalyzer.Word> analyzed = new HashMap<>();
  private int counted;

  private WordSkimmer(WordAnalyzer analyzer, SearchAccount account) {
    account.charge((long) ROWS * Long.BYTES);
    this.analyzer = analyzer;
    this.account = account;
  }

  /** Null if too little is known of some pattern's terms. */
  static @Nullable WordSkimmer of(
      WordAnalyzer analyzer, List<TermPattern> beginnings, SearchAccount account) {
    var skimmer = new WordSkimmer(analyzer, account);
    for (TermPattern pattern : beginnings) {
      for (String term : pattern.terms()) {
        skimmer.sought[WordSignatures.rowOf(term)] |= 1L << WordSignatures.columnOf(term);
      }
      if (pattern.terms().isEmpty()) {
        if (pattern.start().length() < WordSignatures.ROW_CHARS) {
          return null;
        }
        skimmer.sought[WordSignatures.rowOf(pattern.start())] = -1;
      }
    }
    return skimmer;
  }

  boolean suits(FieldText text) {
    return text.isLatin() || !analyzer.needsLatin();
  }

  /**
   * The start of the first such word, or else the limit.
   *
   * @param toCount it {@linkplain #counted counts} so many positions first, and meanwhile stops too
   *     wherever only analysis can tell how many a word takes
   */
  int find(FieldText text, int from, int limit, long toCount) {
    counted = 0;
    int lastCounted = from;
    byte[] bytes = text.bytes();
    long seed = analyzer.seed();
    for (int start = from, end; start < limit; start = end + 1) {
      long hash = seed;
      long all = 0;
      long ends = 0;
      for (end = start; ends == 0; end += ByteLanes.first(ends)) {
        long eight = ByteLanes.read(bytes, end);
        ends = (equalTo(eight, ' ') | equalTo(eight, '\n') | equalTo(eight, '\0')) & ~eight;
        eight &= ends == 0 ? -1 : (ends ^ (ends - 1)) >>> Byte.SIZE;
        all |= eight;
        hash = mixed(hash ^ eight);
      }
      if (end > limit || end - start > MAX_KEPT_CHARS) {
        return counted < toCount ? uncount(lastCounted) : start;
      }
      for (int i = start; ByteLanes.beyondAscii(all) != 0 && i < end; i++) {
        hash = mixed(hash ^ text.charAt(i));
      }
      long signature = WordSignatures.find(hash);
      if (signature == WordSignatures.UNKNOWN) {
        account.poll(TERM_BYTES);
        signature = WordSignatures.add(hash, analyzer.termsOf(text.substring(start, end)));
      }
      if (mayMatch(signature)) {
        return start;
      }
      if (counted < toCount) {
        if (text.isBetweenValues(end) || !takesOnePosition(hash, signature, text, start, end)) {
          return signature == 0 ? uncount(lastCounted) : start;
        }
        counted++;
        lastCounted = start;
      }
    }
    return limit;
  }

  /** The positions that the last search has passed over and counted. */
  int counted() {
    return counted;
  }

  /** A word with no terms is analyzed with the one before it. */
  private int uncount(int lastCounted) {
    counted = Math.max(0, counted - 1);
    return lastCounted;
  }

  private boolean takesOnePosition(long hash, long signature, FieldText text, int start, int end) {
    if (WordSignatures.takesOnePosition(signature) || !WordSignatures.hasOneTerm(signature)) {
      return WordSignatures.takesOnePosition(signature);
    }
    account.poll(TERM_BYTES);
    WordAnalyzer.Word word = analyzer.inText(text.substring(start, end));
    if (word.positions() == 1) {
      WordSignatures.noteOnePosition(hash, signature);
    }
    return word.positions() == 1;
  }

  WordAnalyzer.Word analyze(String word) {
    WordAnalyzer.Word known = analyzed.get(word);
    if (known == null) {
      known = analyzer.inText(word);
      if (analyzed.size() < MAX_KEPT_WORDS && word.length() <= MAX_KEPT_CHARS) {
        account.charge(TERM_BYTES * (2L + known.terms().size()));
        analyzed.put(word, known);
      }
    }
    return known;
  }

  private boolean mayMatch(long signature) {
    long found = 0;
    for (long rest = signature; rest != 0; rest >>>= CODE_BITS) {
      found |= sought[(int) (rest >>> 6) & (ROWS - 1)] >>> (rest & (Long.SIZE - 1));
    }
    return (found & 1) != 0 || signature == WordSignatures.ANY;
  }

  private static long mixed(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }
}
