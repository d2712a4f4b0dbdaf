package quillstone.index.buffer;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.TermTable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.DocumentRows;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.model.schema.Mapping;

/** One field of the first {@code docs} documents of the write buffer. */
record BufferedField(
    Mapping.Type type,
    ImpactScale impactScale,
    int docs,
    int[] lengths,
    TermTable table,
    @Nullable PrefixIndex prefixes,
    TermPostings postingsByTerm,
    Column column)
    implements FieldIndex {
  @Override
  public int length(int doc) {
    return lengths[doc];
  }

  @Override
  public DocWindow withValue() {
    return DocWindow.of(docs, doc -> lengths[doc] != ABSENT);
  }

  @Override
  public int norm(int doc) {
    return ImpactScale.norm(type, lengths[doc]);
  }

  @Override
  public @Nullable Postings postings(BytesRef term) {
    int number = table.find(term);
    return number < 0 ? null : postingsByTerm.of(number);
  }

  @Override
  public void prefetch(HashedTerm[] terms, int count, int step, Prefetcher prefetcher) {
    for (int i = 0; i < count; i++) {
      if (step == 0) {
        table.prefetch(terms[i].text(), prefetcher);
      } else {
        int number = table.find(terms[i].text());
        if (number >= 0) {
          postingsByTerm.prefetch(number, prefetcher);
        }
      }
    }
  }

  @Override
  public TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    int[] terms =
        prefixes == null ? allTerms() : prefixes.candidates(from, to, table.list().size());
    var text = new BytesRef();
    int kept = 0;
    for (int term : terms) {
      table.list().textOf(term, text);
      if (text.compareTo(from) >= 0 && (to == null || text.compareTo(to) < 0)) {
        terms[kept++] = term;
      }
    }
    return new Cursor(Arrays.copyOf(terms, kept), this);
  }

  @Override
  public TermCursor sortedTerms() {
    return new Cursor(table.list().sorted(), this);
  }

  @Override
  public DocumentRows rows() {
    return new DocumentRows(table, postingsByTerm.rows());
  }

  private int[] allTerms() {
    return IntStream.range(0, table.list().size()).toArray();
  }

  private static final class Cursor implements TermCursor {
    private static final int TOUCHED_TERMS = 32;

    private final int[] terms;
    private final BufferedField field;
    private final BytesRef text = new BytesRef();
    private int at = -1;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    Cursor(int[] terms, BufferedField field) {
      this.terms = terms;
      this.field = field;
    }

    @Override
    public boolean next() {
      if (++at >= terms.length) {
        return false;
      }
      if (at % TOUCHED_TERMS == 0) {
        touchAhead();
      }
      field.table.list().textOf(terms[at], text);
      return true;
    }

    /** Terms in order lie all over the heap. In a loop so short, the cache misses overlap. */
    private void touchAhead() {
      int loaded = 0;
      for (int i = at; i < Math.min(terms.length, at + TOUCHED_TERMS); i++) {
        loaded += field.table.list().touch(terms[i]) + field.postingsByTerm.touch(terms[i]);
      }
      touched = loaded;
    }

    @Override
    public BytesRef term() {
      return text;
    }

    @Override
    public Postings postings() {
      return field.postingsByTerm.of(terms[at]);
    }
  }
}
