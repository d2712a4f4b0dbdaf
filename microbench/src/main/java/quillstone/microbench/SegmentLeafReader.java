package quillstone.microbench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.Segment;
import quillstone.engine.segment.TermCursor;
import quillstone.model.schema.Mapping;

/**
 * A written segment's terms and norms, as Lucene reads them. It borrows the descriptions and totals
 * of the fields from a Lucene index of the same documents.
 */
final class SegmentLeafReader extends FilterLeafReader {
  private final Segment segment;

  SegmentLeafReader(Segment segment, LeafReader sameDocuments) {
    super(sameDocuments);
    this.segment = segment;
  }

  FieldIndex field(String name) {
    return requireNonNull(segment.field(Mapping.DEFAULT.numberOf(name)));
  }

  @Override
  public Terms terms(String name) throws IOException {
    FieldIndex field = field(name);
    return new FilterTerms(in.terms(name)) {
      @Override
      public TermsEnum iterator() {
        return new Dictionary(field);
      }
    };
  }

  @Override
  public NumericDocValues getNormValues(String name) {
    FieldIndex field = field(name);
    return new NumericDocValues() {
      private int doc = -1;

      @Override
      public long longValue() {
        return (byte) field.norm(doc);
      }

      @Override
      public boolean advanceExact(int target) {
        doc = target;
        return true;
      }

      @Override
      public int docID() {
        return doc;
      }

      @Override
      public int nextDoc() {
        return advance(doc + 1);
      }

      @Override
      public int advance(int target) {
        doc = target < maxDoc() ? target : NO_MORE_DOCS;
        return doc;
      }

      @Override
      public long cost() {
        return maxDoc();
      }
    };
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  private final class Dictionary extends BaseTermsEnum {
    private final FieldIndex field;
    private @Nullable TermCursor cursor;
    private @Nullable Postings postings;
    private BytesRef term = new BytesRef();

    Dictionary(FieldIndex field) {
      this.field = field;
    }

    @Override
    public boolean seekExact(BytesRef text) {
      term = text;
      postings = field.postings(text);
      return postings != null;
    }

    @Override
    public SeekStatus seekCeil(BytesRef text) {
      cursor = field.terms(BytesRef.deepCopyOf(text), null);
      return next() == null
          ? SeekStatus.END
          : term.equals(text) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
    }

    @Override
    public void seekExact(long ord) {
      throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable BytesRef next() {
      cursor = cursor == null ? field.sortedTerms() : cursor;
      if (!cursor.next()) {
        return null;
      }
      term = cursor.term();
      postings = cursor.postings();
      return term;
    }

    @Override
    public BytesRef term() {
      return term;
    }

    @Override
    public long ord() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int docFreq() {
      return requireNonNull(postings).size();
    }

    @Override
    public long totalTermFreq() {
      return docFreq();
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
      return new Cursor(field, requireNonNull(postings));
    }

    @Override
    public ImpactsEnum impacts(int flags) {
      return new SlowImpactsEnum(postings(null, flags));
    }
  }

  /** Reads a block of postings at a time, and positions only if they are asked for. */
  private final class Cursor extends PostingsEnum {
    private static final int BLOCK = 128;

    private final FieldIndex field;
    private final Postings postings;
    private final int[] docs = new int[BLOCK];
    private final int[] impacts = new int[BLOCK];
    private @Nullable Positions positions;
    private int size;
    private int at;
    private int doc = -1;
    private int nextPosition;

    Cursor(FieldIndex field, Postings postings) {
      this.field = field;
      this.postings = postings;
    }

    @Override
    public int advance(int target) {
      if (size == 0 || docs[size - 1] < target) {
        size = target < maxDoc() ? postings.read(target, maxDoc(), docs, impacts) : 0;
        at = 0;
      }
      while (at < size && docs[at] < target) {
        at++;
      }
      nextPosition = 0;
      doc =
          at < size
              ? docs[at]
              : size > 0 ? advance(docs[size - 1] + 1) : DocIdSetIterator.NO_MORE_DOCS;
      return doc;
    }

    @Override
    public int nextDoc() {
      return advance(doc + 1);
    }

    @Override
    public int docID() {
      return doc;
    }

    @Override
    public long cost() {
      return postings.size();
    }

    @Override
    public int freq() {
      ImpactScale scale = field.impactScale();
      int norm = field.norm(doc);
      int most = scale.maxFrequency(impacts[at], norm);
      return impacts[at] < ImpactScale.MAX && scale.isMinFrequency(most, impacts[at], norm)
          ? most
          : seek();
    }

    @Override
    public int nextPosition() {
      if (nextPosition == 0) {
        seek();
      }
      return requireNonNull(positions).at(nextPosition++);
    }

    @Override
    public int startOffset() {
      return -1;
    }

    @Override
    public int endOffset() {
      return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
      return null;
    }

    private int seek() {
      positions = positions == null ? postings.positions() : positions;
      return positions.seek(postings.rank(doc));
    }
  }
}
