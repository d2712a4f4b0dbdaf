package quillstone.engine.buffer;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.analysis.TermTable;
import quillstone.engine.buffer.GrowingPostings.Occurrences;
import quillstone.engine.segment.Column;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.TermCursor;
import quillstone.model.schema.Mapping;

/** One field of the first {@code docs} documents of the write buffer. */
record BufferedField(
    Mapping.Type type,
    ImpactScale impactScale,
    int docs,
    int[] lengths,
    TermTable table,
    PrefixChains prefixes,
    int[][] lists,
    Occurrences[] occurrences,
    Column column)
    implements FieldIndex {
  @Override
  public int length(int doc) {
    return lengths[doc];
  }

  @Override
  public int norm(int doc) {
    return ImpactScale.norm(type, lengths[doc]);
  }

  @Override
  public @Nullable Postings postings(BytesRef term) {
    int number = table.find(term);
    return number < 0 ? null : GrowingPostings.of(lists, number, docs, occurrences);
  }

  @Override
  public TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    var text = new BytesRef();
    return new Cursor(
        Arrays.stream(prefixes.candidates(from, to, table.list().size()))
            .filter(term -> table.list().textOf(term, text).compareTo(from) >= 0)
            .filter(term -> to == null || table.list().textOf(term, text).compareTo(to) < 0)
            .toArray(),
        this);
  }

  @Override
  public TermCursor sortedTerms() {
    int[] terms = IntStream.range(0, table.list().size()).toArray();
    table.list().sort(terms);
    return new Cursor(terms, this);
  }

  @Override
  public boolean hasPairs(BytesRef first, BytesRef second) {
    return false;
  }

  @Override
  public @Nullable Postings pair(BytesRef first, BytesRef second) {
    return null;
  }

  private static final class Cursor implements TermCursor {
    private final int[] terms;
    private final BufferedField field;
    private final BytesRef text = new BytesRef();
    private int at = -1;

    Cursor(int[] terms, BufferedField field) {
      this.terms = terms;
      this.field = field;
    }

    @Override
    public boolean next() {
      if (++at >= terms.length) {
        return false;
      }
      field.table.list().textOf(terms[at], text);
      return true;
    }

    @Override
    public BytesRef term() {
      return text;
    }

    @Override
    public Postings postings() {
      return GrowingPostings.of(field.lists, terms[at], field.docs, field.occurrences);
    }
  }
}
