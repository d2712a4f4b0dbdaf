package quillstone.postings.recent;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.util.Arrays;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/** Walks the documents that have a field, and shows the field as one kind of doc values. */
final class RowValues {
  private final RecentSnapshot snapshot;
  private final int field;
  private final Row row = new Row();
  private int document = -1;
  private int valuesRead;

  RowValues(RecentSnapshot snapshot, int field) {
    this.snapshot = snapshot;
    this.field = field;
  }

  NumericDocValues norms() {
    return new Norms();
  }

  SortedNumericDocValues numbers() {
    return new Numbers();
  }

  SortedSetDocValues keywords() {
    return new Keywords();
  }

  private boolean moveTo(int target) {
    document = target;
    valuesRead = 0;
    return row.wrap(snapshot.row(target)).seek(field);
  }

  private int moveToOrPast(int target) {
    for (int next = target; next < snapshot.size(); next++) {
      if (moveTo(next)) {
        return next;
      }
    }
    document = NO_MORE_DOCS;
    return document;
  }

  private final class Norms extends NumericDocValues {
    @Override
    public long longValue() {
      return snapshot.norm(field, document);
    }

    @Override
    public boolean advanceExact(int target) {
      // Scoring asks for every posting's norm, and need not wait for the row to be loaded.
      document = target;
      return longValue() != 0 || moveTo(target);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int nextDoc() {
      return moveToOrPast(document + 1);
    }

    @Override
    public int advance(int target) {
      return moveToOrPast(target);
    }

    @Override
    public long cost() {
      return snapshot.size();
    }
  }

  private final class Numbers extends SortedNumericDocValues {
    @Override
    public long nextValue() {
      return row.number(valuesRead++);
    }

    @Override
    public int docValueCount() {
      return row.length();
    }

    @Override
    public boolean advanceExact(int target) {
      return moveTo(target);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int nextDoc() {
      return moveToOrPast(document + 1);
    }

    @Override
    public int advance(int target) {
      return moveToOrPast(target);
    }

    @Override
    public long cost() {
      return snapshot.size();
    }
  }

  private final class Keywords extends SortedSetDocValues {
    private final TermDictionary terms = snapshot.terms();
    private final int[] sorted = snapshot.field(field).sortedTerms(terms);
    private final BytesRef view = new BytesRef();
    private int[] ords = new int[1];

    @Override
    public long nextOrd() {
      if (valuesRead == 0) {
        ords = ArrayUtil.grow(ords, row.length());
        for (int i = 0; i < row.length(); i++) {
          ords[i] = RecentField.search(sorted, terms, terms.textOf(row.nextToken(), view));
        }
        Arrays.sort(ords, 0, row.length());
      }
      return ords[valuesRead++];
    }

    @Override
    public int docValueCount() {
      return row.length();
    }

    @Override
    public BytesRef lookupOrd(long ord) {
      return terms.textOf(sorted[Math.toIntExact(ord)], new BytesRef());
    }

    @Override
    public long getValueCount() {
      return sorted.length;
    }

    @Override
    public boolean advanceExact(int target) {
      return moveTo(target);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int nextDoc() {
      return moveToOrPast(document + 1);
    }

    @Override
    public int advance(int target) {
      return moveToOrPast(target);
    }

    @Override
    public long cost() {
      return snapshot.size();
    }
  }
}
