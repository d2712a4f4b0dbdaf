package quillstone.model.schema;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import quillstone.model.schema.analysis.AnalyzerSpec;
import quillstone.model.schema.analysis.ChainAnalyzer;
import quillstone.model.schema.analysis.FoldingAnalyzer;

/** Cuts text into terms as OpenSearch does, for indexing and for queries alike. Thread-safe. */
public final class Analyzers {
  /** The positions left empty between a field's values, so that no phrase spans two. */
  public static final int POSITION_GAP = 100;

  private static final Analyzer STANDARD = new StandardAnalyzer();
  private static final Analyzer ENGLISH = new EnglishAnalyzer();
  private static final Analyzer FOLDED = new FoldingAnalyzer();
  private static final Pattern LITERAL = Pattern.compile("[^*?\\\\]+");

  /**
   * A term and its place in the text. Stop words leave gaps.
   *
   * @param end where the next term of its reading would be, since a synonym may stand for several
   */
  public record Token(String term, int position, int end) {}

  private Analyzers() {}

  /** An analyzer that treats each text field as the mapping says, with the gap between values. */
  public static Analyzer of(Mapping mapping) {
    return new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
      @Override
      protected Analyzer getWrappedAnalyzer(String name) {
        Mapping.Field field = mapping.field(name);
        return field == null ? STANDARD : of(field);
      }

      @Override
      public int getPositionIncrementGap(String name) {
        return POSITION_GAP;
      }
    };
  }

  /** The shared analyzer of one value. It knows no gap, and must not be closed. */
  public static Analyzer of(Mapping.Analysis analysis) {
    return switch (analysis) {
      case STANDARD -> STANDARD;
      case ENGLISH -> ENGLISH;
      case FOLDED -> FOLDED;
      case CUSTOM -> throw new IllegalArgumentException("only its field knows a custom analyzer");
    };
  }

  /** The same for the values of a text field. */
  public static Analyzer of(Mapping.Field field) {
    AnalyzerSpec own = field.analyzer();
    return own == null ? of(field.analysis()) : own.analyzer();
  }

  /** The same for the words of its queries. */
  public static Analyzer ofQueries(Mapping.Field field) {
    AnalyzerSpec own = field.searchAnalyzer();
    return own == null ? of(field) : own.analyzer();
  }

  /** The same for their phrases. */
  public static Analyzer ofPhrases(Mapping.Field field) {
    AnalyzerSpec own = field.quoteAnalyzer();
    return own == null ? ofQueries(field) : own.analyzer();
  }

  /** The mapping's long analyzers that have yet to be built. */
  public static List<AnalyzerSpec> slowToBuild(Mapping mapping) {
    if (mapping.analysisSettings().isEmpty()) {
      return List.of();
    }
    return mapping.fields().stream()
        .flatMap(
            field -> Stream.of(field.analyzer(), field.searchAnalyzer(), field.quoteAnalyzer()))
        .filter(spec -> spec != null && spec.isSlowToBuild())
        .toList();
  }

  /**
   * What a query that is not analyzed, such as {@code term} or {@code prefix}, must look for. A
   * folded field holds no "café", so there that would otherwise find nothing. A keyword goes
   * through its normalizer.
   */
  public static String exactForm(Mapping.Field field, String text) {
    if (isNormalized(field)) {
      return oneTerm(of(field), text);
    }
    return field.analysis() == Mapping.Analysis.FOLDED
        ? FOLDED.normalize("", text).utf8ToString()
        : text;
  }

  /** The same for a pattern, whose wildcards and escapes stay. */
  public static String exactPattern(Mapping.Field field, String pattern) {
    return isNormalized(field) ? respelled(of(field), pattern) : exactForm(field, pattern);
  }

  /** A prefix or pattern in the letter case of a text field, neither cut nor stemmed. */
  public static String normalize(Mapping.Field field, String text) {
    Analyzer analyzer = ofQueries(field);
    return analyzer instanceof ChainAnalyzer chain
        ? respelled(chain.ofPieces(), text)
        : analyzer.normalize("", text).utf8ToString();
  }

  private static boolean isNormalized(Mapping.Field field) {
    return field.type() == Mapping.Type.KEYWORD && field.analyzer() != null;
  }

  private static String respelled(Analyzer analyzer, String pattern) {
    return LITERAL
        .matcher(pattern)
        .replaceAll(piece -> Matcher.quoteReplacement(oneTerm(analyzer, piece.group())));
  }

  private static String oneTerm(Analyzer analyzer, String text) {
    List<Token> tokens = tokens(analyzer, text, 1);
    return tokens.isEmpty() ? "" : tokens.getFirst().term();
  }

  /** The first {@code limit} terms of one value. */
  public static List<Token> tokens(Mapping.Analysis analysis, String text, int limit) {
    return tokens(of(analysis), text, limit);
  }

  /** The same by any analyzer. A custom one may throw {@link InvalidValueException}. */
  public static List<Token> tokens(Analyzer analyzer, String text, int limit) {
    var tokens = new ArrayList<Token>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var length = stream.addAttribute(PositionLengthAttribute.class);
      var term = stream.addAttribute(CharTermAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      int position = -1;
      while (tokens.size() < limit && stream.incrementToken()) {
        position += step.getPositionIncrement();
        tokens.add(new Token(term.toString(), position, position + length.getPositionLength()));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tokens;
  }

  /** Where the text's last word starts, or 0 if it has none. A stop word counts. */
  public static int lastWordStart(Mapping.Field field, String text) {
    Analyzer own = ofQueries(field);
    Analyzer words = own.equals(ENGLISH) ? STANDARD : own;
    boolean mayDropWords = !words.equals(STANDARD) && !words.equals(FOLDED);
    int start = mayDropWords ? text.stripTrailing().lastIndexOf(' ') + 1 : 0;
    try (TokenStream stream = words.tokenStream("", text)) {
      var offsets = stream.addAttribute(OffsetAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        start = Math.clamp(offsets.startOffset(), start, text.length());
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return start;
  }
}
