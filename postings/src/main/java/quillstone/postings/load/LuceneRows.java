package quillstone.postings.load;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.RowWriter;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.Rows;

/** The live documents of a portion, recovered by putting every posting back in its place. */
public final class LuceneRows implements Rows {
  private final FieldNumbers fields;
  private final BytesRefArray texts = new BytesRefArray(Counter.newCounter());
  private final IntArrayList termFields = new IntArrayList();
  private final BytesRefBuilder spare = new BytesRefBuilder();
  private final List<Label> labels = new ArrayList<>();
  private final List<short[]> rows = new ArrayList<>();
  private final RowWriter writer = new RowWriter();

  public LuceneRows(FieldNumbers fields, Portion portion) throws IOException {
    this.fields = fields;
    add(portion);
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public int shard(int document) {
    return label(document).shard();
  }

  @Override
  public Label label(int document) {
    return labels.get(document);
  }

  @Override
  public Row read(int document, Row row) {
    return row.wrap(rows.get(document));
  }

  @Override
  public int termCount() {
    return texts.size();
  }

  @Override
  public int readTerm(int term, BytesRef text) {
    BytesRef stored = texts.get(spare, term);
    text.bytes = ArrayUtil.grow(text.bytes, stored.length);
    text.length = stored.length;
    System.arraycopy(stored.bytes, stored.offset, text.bytes, 0, stored.length);
    return termFields.get(term);
  }

  private void add(Portion portion) throws IOException {
    StoredDocuments stored = portion.stored();
    var readers = new FieldReader[fields.size()];
    for (int field = 0; field < readers.length; field++) {
      readers[field] =
          fields.isNumeric(field) ? numbers(stored.reader(), field) : new Tokens(portion, field);
    }
    for (int document = portion.from(); document < portion.to(); document++) {
      if (stored.live().test(document)) {
        for (FieldReader reader : readers) {
          reader.write(document);
        }
        rows.add(writer.finish());
        labels.add(stored.labels().of(document));
      }
    }
  }

  /** Writes one field's part of each row, for documents in rising order. */
  private interface FieldReader {
    void write(int document) throws IOException;
  }

  private FieldReader numbers(LeafReader reader, int field) throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, fields.name(field));
    return document -> {
      if (values.advanceExact(document)) {
        writer.beginField(field, true);
        for (int left = values.docValueCount(); left > 0; left--) {
          writer.number(values.nextValue());
        }
        writer.endField();
      }
    };
  }

  private final class Tokens implements FieldReader {
    private final Portion portion;
    private final int field;

    /** For each live document and each position, a term's number plus one, or 0 if it is empty. */
    private final int[] @Nullable [] byDocument;

    /** How many keywords each document has so far, since keywords have no positions. */
    private final int[] keywords;

    Tokens(Portion portion, int field) throws IOException {
      this.portion = portion;
      this.field = field;
      byDocument = new int[portion.to() - portion.from()][];
      keywords = new int[byDocument.length];
      LeafReader reader = portion.stored().reader();
      Terms indexed = reader.terms(fields.name(field));
      if (indexed != null) {
        allocate(reader.getNormValues(fields.name(field)));
        uninvert(indexed.iterator());
      }
    }

    @Override
    public void write(int document) {
      int[] tokens = byDocument[document - portion.from()];
      if (tokens == null) {
        return;
      }
      writer.beginField(field, false);
      int gap = 0;
      for (int token : tokens) {
        if (token == 0) {
          gap++;
          continue;
        }
        if (gap > 0) {
          writer.token(-gap);
          gap = 0;
        }
        writer.token(token - 1);
      }
      writer.endField();
    }

    /** A norm is the length rounded down by less than an eighth, so most arrays never grow. */
    private void allocate(@Nullable NumericDocValues norms) throws IOException {
      for (int document = portion.from(); document < portion.to(); document++) {
        if (portion.stored().live().test(document)) {
          boolean known = norms != null && norms.advanceExact(document);
          int length = norms != null && known ? SmallFloat.byte4ToInt((byte) norms.longValue()) : 0;
          byDocument[document - portion.from()] = new int[length + length / 8 + 1];
        }
      }
    }

    private void uninvert(TermsEnum indexed) throws IOException {
      int flags = fields.isText(field) ? PostingsEnum.POSITIONS : PostingsEnum.NONE;
      PostingsEnum postings = null;
      for (BytesRef text; (text = indexed.next()) != null; ) {
        postings = indexed.postings(postings, flags);
        int document = portion.from() == 0 ? postings.nextDoc() : postings.advance(portion.from());
        if (document < portion.to()) {
          int term = texts.append(text);
          termFields.add(field);
          for (; document < portion.to(); document = postings.nextDoc()) {
            place(term, document - portion.from(), postings, flags == PostingsEnum.POSITIONS);
          }
        }
      }
    }

    private void place(int term, int index, PostingsEnum postings, boolean hasPositions)
        throws IOException {
      int[] tokens = byDocument[index];
      if (tokens == null) {
        return;
      }
      for (int left = hasPositions ? postings.freq() : 1; left > 0; left--) {
        int position = hasPositions ? postings.nextPosition() : keywords[index]++;
        if (position >= tokens.length) {
          tokens = ArrayUtil.grow(tokens, position + 1);
          byDocument[index] = tokens;
        }
        tokens[position] = term + 1;
      }
    }
  }
}
