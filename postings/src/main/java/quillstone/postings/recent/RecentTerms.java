package quillstone.postings.recent;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.TermDictionary;

/** One text or keyword field for Lucene. Exact look-ups hash; only other seeks need an order. */
final class RecentTerms extends FieldTerms {
  private final RecentSnapshot snapshot;
  private final int field;

  RecentTerms(RecentSnapshot snapshot, int field) {
    super(snapshot, field);
    this.snapshot = snapshot;
    this.field = field;
  }

  @Override
  public TermsEnum iterator() {
    return new Cursor();
  }

  @Override
  public long size() {
    return snapshot.field(field).termCount();
  }

  private final class Cursor extends BaseTermsEnum {
    private static final int UNKNOWN = -2;

    private final TermDictionary terms = snapshot.terms();
    private final BytesRef view = new BytesRef();
    private int @Nullable [] sorted;
    private int term = TermDictionary.ABSENT;
    private int ord = -1;

    @Override
    public boolean seekExact(BytesRef text) {
      term = terms.find(field, text, TermDictionary.hash(field, text));
      ord = UNKNOWN;
      return term != TermDictionary.ABSENT && docFreq() > 0;
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      int found = RecentField.search(sorted(), terms, text);
      if (!moveTo(found >= 0 ? found : -1 - found)) {
        return SeekStatus.END;
      }
      return found >= 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public void seekExact(long target) {
      moveTo(Math.toIntExact(target));
    }

    @Override
    public @Nullable BytesRef next() {
      return moveTo((int) ord() + 1) ? term() : null;
    }

    @Override
    public BytesRef term() {
      return terms.textOf(term, view);
    }

    @Override
    public long ord() {
      if (ord == UNKNOWN) {
        ord = RecentField.search(sorted(), terms, term());
      }
      return ord;
    }

    @Override
    public int docFreq() {
      return snapshot.holders(term).count();
    }

    @Override
    public long totalTermFreq() throws IOException {
      PostingsEnum holders = new RecentPostings(snapshot, term);
      long total = 0;
      while (holders.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
        total += holders.freq();
      }
      return total;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new RecentPostings(snapshot, term);
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings(null, flags));
    }

    private boolean moveTo(int target) {
      ord = target;
      if (target >= sorted().length) {
        return false;
      }
      term = sorted()[target];
      return true;
    }

    private int[] sorted() {
      if (sorted == null) {
        sorted = snapshot.field(field).sortedTerms(terms);
      }
      return sorted;
    }
  }
}
