package quillstone.postings.segment;

import java.util.Arrays;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;

/**
 * The least and greatest value of each date or number field in each document of a tail. One thread
 * adds documents, and others read those that a snapshot has shown them.
 */
public final class TailNumbers {
  private final long[][] least;
  private final long[][] greatest;
  private final Row row = new Row();

  public TailNumbers(FieldNumbers fields, int capacity) {
    least = new long[fields.size()][];
    greatest = new long[fields.size()][];
    for (int field = 0; field < fields.size(); field++) {
      least[field] = new long[fields.isNumeric(field) ? capacity : 0];
      greatest[field] = new long[least[field].length];
      Arrays.fill(least[field], Long.MAX_VALUE);
      Arrays.fill(greatest[field], Long.MIN_VALUE);
    }
  }

  public void set(int document, short[] units) {
    row.wrap(units);
    while (row.nextField()) {
      if (row.isNumeric()) {
        least[row.field()][document] = row.number(0);
        greatest[row.field()][document] = row.number(row.length() - 1);
      }
    }
  }

  Postings between(int field, long min, long max, int size) {
    return new Range(least[field], greatest[field], min, max, size);
  }

  private static final class Range implements Postings {
    private final long[] least;
    private final long[] greatest;
    private final long min;
    private final long max;
    private final int size;
    private int next;

    Range(long[] least, long[] greatest, long min, long max, int size) {
      this.least = least;
      this.greatest = greatest;
      this.min = min;
      this.max = max;
      this.size = size;
    }

    @Override
    public int cost() {
      return size / 4;
    }

    @Override
    public int maxImpact() {
      return Impacts.MAX;
    }

    @Override
    public void rewind(int from) {
      next = from;
    }

    @Override
    public boolean scan(int to, int minImpact, Batch batch) {
      batch.size = 0;
      for (; next < to && batch.hasRoom(); next++) {
        if (overlaps(next)) {
          batch.add(next, Impacts.MAX);
        }
      }
      return next < to;
    }

    @Override
    public void probe(Batch batch, int[] impacts) {
      for (int i = 0; i < batch.size; i++) {
        impacts[i] = overlaps(batch.documents[i]) ? Impacts.MAX : 0;
      }
    }

    private boolean overlaps(int document) {
      return least[document] <= max && greatest[document] >= min;
    }
  }
}
