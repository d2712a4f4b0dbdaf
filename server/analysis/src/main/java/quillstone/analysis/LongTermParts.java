package quillstone.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.CharTermAttributeImpl;
import org.apache.lucene.analysis.tokenattributes.KeywordAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;

/**
 * Runs Lucene's {@code word_delimiter_graph} in linear time, with the same terms. For each part
 * that filter restores a saved state, which would copy the whole term. So it gets the stream's own
 * attributes, but has the text in one that saves nothing.
 */
final class LongTermParts extends TokenFilter {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final CharTermAttributeImpl unsaved = new UnsavedTerm();
  private final TokenStream source = new Source();
  private final TokenStream splitter;

  LongTermParts(TokenStream input, UnaryOperator<TokenStream> splitting) {
    super(input);
    addAttribute(KeywordAttribute.class);
    addAttribute(OffsetAttribute.class);
    addAttribute(PositionIncrementAttribute.class);
    addAttribute(PositionLengthAttribute.class);
    source.addAttributeImpl(unsaved);
    shareAttributes();
    splitter = splitting.apply(source);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!splitter.incrementToken()) {
      return false;
    }
    term.copyBuffer(unsaved.buffer(), 0, unsaved.length());
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    // Later filters, and the reader of the terms, may have added some.
    shareAttributes();
    splitter.reset();
  }

  private void shareAttributes() {
    getAttributeImplsIterator().forEachRemaining(source::addAttributeImpl);
  }

  private final class Source extends TokenStream {
    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      unsaved.copyBuffer(term.buffer(), 0, term.length());
      term.setEmpty();
      return true;
    }
  }

  private static final class UnsavedTerm extends CharTermAttributeImpl {
    @Override
    public CharTermAttributeImpl clone() {
      return new UnsavedTerm();
    }
  }
}
