package quillstone.postings.recent;

import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/** Replays a text field of a row to Lucene's indexer, all its values as one stream. */
final class RowTokens extends TokenStream {
  private final BytesTermAttribute text = addAttribute(BytesTermAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final BytesRef view = new BytesRef();
  private final TermDictionary terms;
  private final Row row;
  private final int field;
  private boolean present;

  RowTokens(TermDictionary terms, Row row, int field) {
    this.terms = terms;
    this.row = row;
    this.field = field;
  }

  @Override
  public void reset() {
    present = row.seek(field);
  }

  @Override
  public boolean incrementToken() {
    int skipped = 0;
    while (present && row.hasToken()) {
      int token = row.nextToken();
      if (token >= 0) {
        text.setBytesRef(terms.textOf(token, view));
        step.setPositionIncrement(skipped + 1);
        return true;
      }
      skipped -= token;
    }
    return false;
  }
}
