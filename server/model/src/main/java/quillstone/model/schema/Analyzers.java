package quillstone.model.schema;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.ChainAnalyzer;
import quillstone.analysis.FoldingAnalyzer;
import quillstone.analysis.InvalidValueException;

/** Cuts text into terms as OpenSearch does, for indexing and for queries alike. Thread-safe. */
public final class Analyzers {
  public static final int POSITION_GAP = ChainAnalyzer.POSITION_GAP;

  private static final Analyzer STANDARD = new StandardAnalyzer();
  private static final Analyzer ENGLISH = new EnglishAnalyzer();
  private static final Analyzer FOLDED = new FoldingAnalyzer(/* third= */ true);
  private static final Analyzer EARLIER_FOLDED = new FoldingAnalyzer(/* third= */ false);

  /**
   * A term and its place in the text. Stop words leave gaps.
   *
   * @param end where the next term of its reading would be, since a synonym may stand for several
   * @param isSynonym whether a rule of synonyms put it there
   * @param offset where it starts among the text's characters
   * @param gap how many stop words stood right before it, if synonyms may have closed that gap
   * @param before how many dropped words of its reading stand between its position and itself
   * @param behind how many stand between itself and its end
   */
  public record Token(
      String term,
      int position,
      int end,
      boolean isSynonym,
      int offset,
      int gap,
      int before,
      int behind) {
    Token after(int stopWords) {
      return new Token(term, position, end, isSynonym, offset, stopWords, before, behind);
    }

    Token spanning(int from, int to, int droppedBefore, int droppedBehind) {
      return new Token(term, from, to, isSynonym, offset, gap, droppedBefore, droppedBehind);
    }
  }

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
      case STANDARD, QUERY -> STANDARD;
      case ENGLISH -> ENGLISH;
      case FOLDED -> FOLDED;
      case EARLIER_FOLDED -> EARLIER_FOLDED;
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
    return own == null ? withEveryReading(of(field)) : searching(field, own);
  }

  /** The same for their phrases. */
  public static Analyzer ofPhrases(Mapping.Field field) {
    AnalyzerSpec own = field.quoteAnalyzer();
    return own == null ? ofQueries(field) : searching(field, own);
  }

  /** Whether its queries have longer synonyms of the older filter, which asks for no phrases. */
  public static boolean hasLooseSynonyms(Mapping.Field field) {
    AnalyzerSpec own = field.searchAnalyzer();
    return own != null && needsSidePaths(field, own);
  }

  private static Analyzer searching(Mapping.Field field, AnalyzerSpec own) {
    return needsSidePaths(field, own)
        ? ((ChainAnalyzer) own.analyzer()).ofQueriesOn(of(field))
        : withEveryReading(own.analyzer());
  }

  private static boolean needsSidePaths(Mapping.Field field, AnalyzerSpec own) {
    return own.analyzer() instanceof ChainAnalyzer chain
        && chain.laysSynonymsOver()
        && !(field.analyzer() instanceof AnalyzerSpec(_, String indexed)
            && indexed.equals(own.definition()));
  }

  /** The analyzer as queries use it, where a term may begin several readings. */
  public static Analyzer withEveryReading(Analyzer analyzer) {
    return analyzer instanceof ChainAnalyzer chain ? chain.ofQueries() : analyzer;
  }

  /** The mapping's long analyzers that have yet to be built. */
  public static List<AnalyzerSpec> slowToBuild(Mapping mapping) {
    return mapping.analysisSettings().isEmpty()
        ? List.of()
        : specsOf(mapping).filter(AnalyzerSpec::isSlowToBuild).toList();
  }

  /** The analyzers and normalizers that its fields name. */
  public static Stream<AnalyzerSpec> specsOf(Mapping mapping) {
    return mapping.fields().stream()
        .flatMap(
            field -> Stream.of(field.analyzer(), field.searchAnalyzer(), field.quoteAnalyzer()))
        .filter(Objects::nonNull);
  }

  /** A keyword's value as it is indexed, or the term that a query for this exact text means. */
  public static String exactForm(Mapping.Field field, String text) {
    return TermSpelling.exact(field).term(text);
  }

  /** The first {@code limit} terms of one value. */
  public static List<Token> tokens(Mapping.Analysis analysis, String text, int limit) {
    return tokens(of(analysis), text, limit);
  }

  /** The same by any analyzer. A custom one may throw {@link InvalidValueException}. */
  public static List<Token> tokens(Analyzer analyzer, String text, int limit) {
    List<Token> tokens = tokensAsGiven(analyzer, text, limit);
    if (!(analyzer instanceof ChainAnalyzer chain) || tokens.stream().noneMatch(Token::isSynonym)) {
      return tokens;
    }
    Analyzer whole = chain.beforeDropping();
    if (whole != null && tokens.size() < limit) {
      // Few texts have so many more stop words than other terms.
      int most = (int) Math.min(Integer.MAX_VALUE, 8L * limit);
      BrokenSynonyms.mend(tokens, tokensAsGiven(whole, text, most));
    }
    Analyzer plain = chain.beforeSynonyms();
    return plain == null ? tokens : withGaps(tokens, plain, text);
  }

  private static List<Token> tokensAsGiven(Analyzer analyzer, String text, int limit) {
    var tokens = new ArrayList<Token>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var type = stream.addAttribute(TypeAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var length = stream.addAttribute(PositionLengthAttribute.class);
      var term = stream.addAttribute(CharTermAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      int position = -1;
      while (tokens.size() < limit && stream.incrementToken()) {
        position += step.getPositionIncrement();
        tokens.add(
            new Token(
                term.toString(),
                position,
                position + length.getPositionLength(),
                type.type().equals(SynonymGraphFilter.TYPE_SYNONYM),
                offsets.startOffset(),
                0,
                0,
                0));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tokens;
  }

  /** Notes each gap that an analyzer leaves on the first of the tokens that start behind it. */
  private static List<Token> withGaps(List<Token> tokens, Analyzer analyzer, String text) {
    int last = tokens.stream().mapToInt(Token::offset).max().orElseThrow();
    var gaps = new IntIntHashMap();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken() && offsets.startOffset() <= last) {
        gaps.putIfAbsent(offsets.startOffset(), Math.max(0, step.getPositionIncrement() - 1));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    tokens.replaceAll(token -> token.after(gaps.remove(token.offset())));
    return tokens;
  }

  /** Whether a query's last word may go on, since not even a space or a stop word follows it. */
  public static boolean endsInOpenWord(Mapping.Field field, String text) {
    try (TokenStream stream = ofQueries(field).tokenStream("", text)) {
      var offsets = stream.addAttribute(OffsetAttribute.class);
      stream.reset();
      int end = -1;
      while (stream.incrementToken()) {
        end = Math.max(end, offsets.endOffset());
      }
      stream.end();
      return end == offsets.endOffset();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where the text's last word starts, or 0 if it has none. A stop word counts. */
  public static int lastWordStart(Mapping.Field field, String text) {
    Analyzer own = ofQueries(field);
    Analyzer words = own.equals(ENGLISH) ? STANDARD : own;
    boolean mayDropWords =
        !words.equals(STANDARD) && !words.equals(FOLDED) && !words.equals(EARLIER_FOLDED);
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
