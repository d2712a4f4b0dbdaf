package quillstone.analysis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/**
 * An analyzer none of whose parts looks across a space or a line's end. So each <em>word</em>
 * between those has the same terms wherever it stands, and can be analyzed alone. Thread-safe.
 */
public final class WordAnalyzer {
  /** Its offsets and its position count from the start of its word. */
  public record Term(String text, int start, int end, int position) {}

  /** The terms of a word, and how many positions it takes. */
  public record Word(List<Term> terms, int positions) {}

  /** What is worked out once for an analyzer. It must not hold that, which is its weak key. */
  private record Facts(
      String neighbour, long seed, @Nullable Analyzer withRepeats, boolean needsLatin) {}

  private static final SecureRandom SEEDS = new SecureRandom();
  private static final LoadingCache<Analyzer, Optional<Facts>> FACTS =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(WordAnalyzer::factsOf);

  private final Analyzer analyzer;
  private final Facts facts;

  private WordAnalyzer(Analyzer analyzer, Facts facts) {
    this.analyzer = facts.withRepeats == null ? analyzer : facts.withRepeats;
    this.facts = facts;
  }

  /** Null if a word's terms may depend on other words. It keeps what {@code unique} would drop. */
  public static @Nullable WordAnalyzer of(Analyzer analyzer) {
    return FACTS.get(analyzer).map(facts -> new WordAnalyzer(analyzer, facts)).orElse(null);
  }

  /** Whether it gives terms that {@code unique} drops from the index. */
  public boolean addsRepeats() {
    return facts.withRepeats != null;
  }

  /** Whether it goes word by word only in a text all of whose chars are {@link #isLatin}. */
  public boolean needsLatin() {
    return facts.needsLatin;
  }

  /** Whether the char is surely of the Latin script, or of none. */
  public static boolean isLatin(char each) {
    return each < '\u02E0'
        || ('\u0300' <= each && each < '\u0370')
        || ('\u2000' <= each && each < '\u20D0');
  }

  /** A secret that tells this analyzer's hashes of words from any other's. */
  public long seed() {
    return facts.seed;
  }

  /** Their positions may differ from those in a text. */
  public List<Term> termsOf(String word) {
    return termsOf(analyzer, word);
  }

  /**
   * Filters tell of a dropped term only with the next, so this puts the word between two others.
   */
  public Word inText(String word) {
    int start = facts.neighbour.length() + 1;
    int end = start + word.length();
    var own = new ArrayList<Term>(2);
    for (Term term : termsOf(facts.neighbour + " " + word + " " + facts.neighbour)) {
      if (term.start > end) {
        return new Word(own, term.position - 1);
      }
      if (term.start >= start) {
        own.add(
            new Term(
                term.text, term.start - start, Math.min(term.end, end) - start, term.position - 1));
      }
    }
    return new Word(own, own.isEmpty() ? 0 : own.getLast().position + 1);
  }

  private static Optional<Facts> factsOf(Analyzer given) {
    Analyzer withRepeats = given instanceof ChainAnalyzer chain ? chain.keepingRepeats() : null;
    Analyzer analyzer = withRepeats == null ? given : withRepeats;
    if (analyzer instanceof ThaiAnalyzer
        || (analyzer instanceof ChainAnalyzer chain && !chain.goesWordByWord())) {
      return Optional.empty();
    }
    return Stream.of("zq", "zqzqzq", "123456")
        .filter(word -> takesOnePosition(analyzer, word))
        .findFirst()
        .map(
            word ->
                new Facts(
                    word,
                    SEEDS.nextLong(),
                    withRepeats,
                    analyzer instanceof ChainAnalyzer chain && chain.goesByScript()));
  }

  private static boolean takesOnePosition(Analyzer analyzer, String word) {
    List<Term> twice = termsOf(analyzer, word + " " + word);
    return twice.stream().anyMatch(term -> term.position == 1)
        && twice.stream().allMatch(term -> term.position == (term.start > word.length() ? 1 : 0));
  }

  private static List<Term> termsOf(Analyzer analyzer, String text) {
    var terms = new ArrayList<Term>(4);
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      for (int position = -1; stream.incrementToken(); ) {
        position += step.getPositionIncrement();
        terms.add(new Term(term.toString(), offsets.startOffset(), offsets.endOffset(), position));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return terms;
  }
}
