package quillstone.index.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/** Gathers the values of one text or keyword field of one document. */
final class FieldAnalyzer {
  private final Mapping.Field field;
  private final AnalysisMeter meter;
  private final TokenList tokens = new TokenList();
  private final Set<String> keywords = new HashSet<>(2);
  private int chargedTokens;

  FieldAnalyzer(Mapping.Field field, AnalysisMeter meter) {
    this.meter = meter;
    this.field = field;
  }

  void add(String value) {
    if (field.type() == Mapping.Type.KEYWORD) {
      if (keywords.add(value)) {
        addToken(new BytesRef(value));
      }
      return;
    }
    if (field.analysis().keepsPlainWords() && !field.distinctTerms()) {
      charge(value.length());
      AsciiWords.cut(value, field.analysis().folds(), tokens, this::addByLucene);
      charge(0);
    } else {
      addByLucene(value);
    }
    tokens.skip(Analyzers.POSITION_GAP);
  }

  TokenList tokens() {
    return tokens;
  }

  private void addToken(BytesRef text) {
    tokens.add(text);
    charge(text.length);
  }

  private void charge(int textBytes) {
    meter.charge(tokens.length() - chargedTokens, textBytes);
    chargedTokens = tokens.length();
  }

  private void addByLucene(String value) {
    try (TokenStream stream = Analyzers.of(field).tokenStream("", value)) {
      var text = stream.getAttribute(TermToBytesRefAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        if (!field.distinctTerms()) {
          tokens.skip(step.getPositionIncrement() - 1);
          addToken(text.getBytesRef());
        } else if (keywords.add(text.getBytesRef().utf8ToString())) {
          addToken(text.getBytesRef());
        }
      }
      stream.end();
      tokens.skip(step.getPositionIncrement());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
