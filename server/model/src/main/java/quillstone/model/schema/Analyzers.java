package quillstone.model.schema;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** Cuts text into terms as OpenSearch does, for indexing and for queries alike. Thread-safe. */
public final class Analyzers {
  /** The positions left empty between a field's values, so that no phrase spans two. */
  public static final int POSITION_GAP = 100;

  private static final Analyzer STANDARD = new StandardAnalyzer();
  private static final Analyzer ENGLISH = new EnglishAnalyzer();
  private static final Analyzer FOLDED = new FoldingAnalyzer();

  /** A term and its place in the text. Stop words leave gaps, and no two terms share a place. */
  public record Token(String term, int position) {}

  private Analyzers() {}

  /** An analyzer that treats each text field as the mapping says, with the gap between values. */
  public static Analyzer of(Mapping mapping) {
    return new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
      @Override
      protected Analyzer getWrappedAnalyzer(String name) {
        Mapping.Field field = mapping.field(name);
        return field == null ? STANDARD : of(field.analysis());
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
    };
  }

  /**
   * What a query that is not analyzed, such as {@code term} or {@code prefix}, must look for. A
   * folded field holds no "café", so there that would otherwise find nothing.
   */
  public static String exactForm(Mapping.Field field, String text) {
    return field.analysis() == Mapping.Analysis.FOLDED
        ? FOLDED.normalize("", text).utf8ToString()
        : text;
  }

  /** The first {@code limit} terms of one value. */
  public static List<Token> tokens(Mapping.Analysis analysis, String text, int limit) {
    var tokens = new ArrayList<Token>();
    try (TokenStream stream = of(analysis).tokenStream("", text)) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      int position = -1;
      while (tokens.size() < limit && stream.incrementToken()) {
        position += step.getPositionIncrement();
        tokens.add(new Token(term.toString(), position));
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tokens;
  }

  /** Where the text's last word starts, or 0 if it has none. A stop word counts. */
  public static int lastWordStart(Mapping.Field field, String text) {
    int start = 0;
    Analyzer words = field.analysis() == Mapping.Analysis.FOLDED ? FOLDED : STANDARD;
    try (TokenStream stream = words.tokenStream("", text)) {
      var offsets = stream.addAttribute(OffsetAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        start = offsets.startOffset();
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return start;
  }
}
