package quillstone.search.facet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.model.search.Value;
import quillstone.search.account.SearchAccount;

/**
 * The terms of a text in one segment, as the column of a keyword would have them. One search makes
 * it from the postings, so no cache holds text that has been erased.
 */
final class TermColumn implements Column {
  private static final int TERM_BYTES = 64;

  private final List<BytesRef> terms = new ArrayList<>();
  private final int[] starts;
  private final int[] ordinals;

  /** What it has charged to the account. */
  final long heapBytes;

  TermColumn(FieldIndex field, int documents, SearchAccount account) {
    long bytes = 2L * Integer.BYTES * documents;
    account.charge(bytes);
    starts = new int[documents + 2];
    int[] docs = new int[documents];
    for (TermCursor cursor = field.sortedTerms(); cursor.next(); ) {
      int holders = read(cursor, docs, account);
      long more = TERM_BYTES + cursor.term().length + (long) Integer.BYTES * holders;
      account.charge(more);
      bytes += more;
      terms.add(BytesRef.deepCopyOf(cursor.term()));
      for (int i = 0; i < holders; i++) {
        starts[docs[i] + 2]++;
      }
    }
    heapBytes = bytes;
    for (int i = 1; i < starts.length; i++) {
      starts[i] += starts[i - 1];
    }
    // Each document's start is one place late, and moves on to its end, which is the next one's.
    ordinals = new int[starts[documents + 1]];
    int ordinal = 0;
    for (TermCursor cursor = field.sortedTerms(); cursor.next(); ordinal++) {
      for (int i = 0, holders = read(cursor, docs, account); i < holders; i++) {
        ordinals[starts[docs[i] + 1]++] = ordinal;
      }
    }
  }

  private static int read(TermCursor cursor, int[] docs, SearchAccount account) {
    Postings postings = cursor.postings();
    account.poll(TERM_BYTES + postings.size());
    postings.readDocs(docs);
    return postings.size();
  }

  @Override
  public int valueCount() {
    return terms.size();
  }

  /** They are, but a table of an ordered column would outlast the search. */
  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public int start(int doc) {
    return starts[doc];
  }

  @Override
  public int ordinal(int index) {
    return ordinals[index];
  }

  @Override
  public long number(int ordinal) {
    throw new IllegalStateException("a text has no numbers");
  }

  @Override
  public Value value(int ordinal) {
    return new Value.Text(terms.get(ordinal).utf8ToString());
  }

  @Override
  public IntFunction<BytesRef> keywordReader() {
    return terms::get;
  }

  @Override
  public NumberRange range(long min, long max) {
    throw new IllegalStateException("a text has no numbers");
  }
}
