package quillstone.postings.recent;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One field of a {@link Slice}, to be read once from front to back. It cannot seek. */
final class SliceTerms extends FieldTerms {
  /**
   * A slice's terms, in order, each known by its place.
   *
   * @param textStarts where each term's bytes start in {@code texts}. The next term's end them.
   * @param starts the same for its occurrences, in {@code documents} and {@code positions}
   */
  record Inverted(
      byte[] texts, int[] textStarts, int[] starts, char[] documents, int[] positions) {}

  private final Inverted inverted;
  private final int from;
  private final int to;

  /** The field's terms have the places from {@code from} up to {@code to}. */
  SliceTerms(RecentSnapshot slice, int field, Inverted inverted, int from, int to) {
    super(slice, field);
    this.inverted = inverted;
    this.from = from;
    this.to = to;
  }

  @Override
  public long size() {
    return (long) to - from;
  }

  @Override
  public TermsEnum iterator() {
    return new Cursor();
  }

  private final class Cursor extends BaseTermsEnum {
    private final BytesRef view = new BytesRef(inverted.texts);
    private int place = from - 1;

    @Override
    public @Nullable BytesRef next() {
      if (++place >= to) {
        return null;
      }
      view.offset = inverted.textStarts[place];
      view.length = inverted.textStarts[place + 1] - view.offset;
      return view;
    }

    @Override
    public BytesRef term() {
      return view;
    }

    @Override
    public long ord() {
      return (long) place - from;
    }

    @Override
    public int docFreq() {
      return (int) postings(null, PostingsEnum.NONE).cost();
    }

    @Override
    public long totalTermFreq() {
      return (long) inverted.starts[place + 1] - inverted.starts[place];
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return (reuse instanceof Occurrences old ? old : new Occurrences()).reset(inverted, place);
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings(null, flags));
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      throw new UnsupportedOperationException("a slice cannot seek");
    }

    @Override
    public void seekExact(long ord) {
      throw new UnsupportedOperationException("a slice cannot seek");
    }
  }

  private static final class Occurrences extends PlainPostings {
    private static final char[] NO_DOCUMENTS = {};
    private static final int[] NO_POSITIONS = {};

    private char[] documents = NO_DOCUMENTS;
    private int[] positions = NO_POSITIONS;
    private int start;
    private int stop;
    private int document;
    private int first;
    private int end;
    private int at;

    Occurrences reset(Inverted inverted, int place) {
      documents = inverted.documents;
      positions = inverted.positions;
      start = inverted.starts[place];
      stop = inverted.starts[place + 1];
      end = start;
      document = -1;
      return this;
    }

    @Override
    public int nextDoc() {
      first = end;
      at = first;
      document = first < stop ? documents[first] : NO_MORE_DOCS;
      while (end < stop && documents[end] == document) {
        end++;
      }
      return document;
    }

    @Override
    public int advance(int target) throws IOException {
      return slowAdvance(target);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int freq() {
      return end - first;
    }

    @Override
    public int nextPosition() {
      return positions[at++];
    }

    @Override
    public long cost() {
      int holders = 1;
      for (int i = start + 1; i < stop; i++) {
        holders += documents[i] == documents[i - 1] ? 0 : 1;
      }
      return holders;
    }
  }
}
