package quillstone.engine.analysis;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/** Gathers the values of one text or keyword field of one document. */
final class TermsBuilder implements AsciiWords.Sink {
  /** About what prose has, so that most documents' tables never have to grow. */
  private static final int CHARS_PER_TERM = 8;

  private static final int CHARS_PER_TOKEN = 5;
  private static final int MAX_EXPECTED_TERMS = 2047;

  private final Mapping.Field field;
  private final TermTable terms;

  /** Each token's term. A negative entry leaves that many positions empty. */
  private final IntArrayList tokens;

  TermsBuilder(Mapping.Field field, int expectedChars) {
    this.field = field;
    terms = new TermTable(Math.min(MAX_EXPECTED_TERMS, expectedChars / CHARS_PER_TERM));
    tokens = new IntArrayList(expectedChars / CHARS_PER_TOKEN);
  }

  void add(String value) {
    if (field.type() == Mapping.Type.KEYWORD) {
      if (terms.add(new BytesRef(value)) == tokens.size()) {
        tokens.add(tokens.size());
      }
      return;
    }
    if (field.analysis() == Mapping.Analysis.STANDARD) {
      new AsciiWords().cut(value, this);
    } else {
      rest(value);
    }
    skip(Analyzers.POSITION_GAP);
  }

  @Override
  public void term(BytesRef text) {
    tokens.add(terms.add(text));
  }

  @Override
  public void rest(String value) {
    try (TokenStream stream = Analyzers.of(field.analysis()).tokenStream("", value)) {
      var text = stream.getAttribute(TermToBytesRefAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        skip(step.getPositionIncrement() - 1);
        term(text.getBytesRef());
      }
      stream.end();
      skip(step.getPositionIncrement());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Groups the positions by term, with a counting sort. */
  AnalyzedDocument.Terms build() {
    int termCount = terms.list().size();
    int[] starts = new int[termCount + 2];
    for (int i = 0; i < tokens.size(); i++) {
      if (tokens.buffer[i] >= 0) {
        starts[tokens.buffer[i] + 2]++;
      }
    }
    for (int i = 2; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    int[] positions = new int[starts[termCount + 1]];
    for (int i = 0, position = 0; i < tokens.size(); i++) {
      int token = tokens.buffer[i];
      if (token >= 0) {
        positions[starts[token + 1]++] = position++;
      } else {
        position -= token;
      }
    }
    return new AnalyzedDocument.Terms(terms.list(), starts, positions);
  }

  private void skip(int positions) {
    if (positions > 0) {
      tokens.add(-positions);
    }
  }
}
