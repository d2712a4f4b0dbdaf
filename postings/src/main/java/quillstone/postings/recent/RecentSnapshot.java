package quillstone.postings.recent;

import org.jspecify.annotations.Nullable;
import quillstone.postings.row.Codes;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/** What a {@link RecentIndex} held at one moment. Thread-safe. */
public final class RecentSnapshot {
  private final FieldNumbers fields;
  private final TermDictionary terms;
  private final RecentField[] byField;
  private final GrowingLists postings;
  private final short[][] rows;
  private final int size;
  private @Nullable TermOrder order;

  RecentSnapshot(
      FieldNumbers fields,
      TermDictionary terms,
      RecentField[] byField,
      GrowingLists postings,
      short[][] rows,
      int size) {
    this.fields = fields;
    this.terms = terms;
    this.byField = byField;
    this.postings = postings;
    this.rows = rows;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public FieldNumbers fields() {
    return fields;
  }

  public TermDictionary terms() {
    return terms;
  }

  public short[] row(int document) {
    return rows[document];
  }

  /** A field's length in Lucene's one-byte form. */
  public byte norm(int field, int document) {
    return byField[field].norm(document);
  }

  /** How many documents have a term in the field. */
  public int documents(int field) {
    return byField[field].documents();
  }

  /** How many terms the field has in all documents. */
  public long tokens(int field) {
    return byField[field].tokens();
  }

  /** The documents that hold a term of {@link #terms}. */
  public Holders holders(int term) {
    return new Holders(term);
  }

  /**
   * Starts the loads of one step, 0 to 2, of looking up a term with this hash and its holders. Keep
   * the result, or the compiler drops the loads.
   */
  public int touch(int hash, int step) {
    int term = terms.guess(hash);
    if (step == 0 || term == TermDictionary.ABSENT || term >= terms.size()) {
      return term;
    }
    long place = postings.placeOf(term);
    return step == 1 ? (int) place : postings.page(place)[GrowingLists.start(place)];
  }

  synchronized TermOrder order() {
    if (order == null) {
      order = TermOrder.of(this);
    }
    return order;
  }

  RecentField field(int field) {
    return byField[field];
  }

  /** One term's documents, in rising order. */
  public final class Holders {
    private final int term;
    private final int[] page;
    private final int start;
    private final int count;

    private Holders(int term) {
      this.term = term;
      long place = postings.placeOf(term);
      page = postings.page(place);
      start = GrowingLists.start(place);
      int end = start + GrowingLists.length(place);
      boolean grown = GrowingLists.document(page[end - 1]) >= size;
      count = (grown ? GrowingLists.seek(page, start, end, size) : end) - start;
    }

    public int count() {
      return count;
    }

    public int document(int index) {
      return GrowingLists.document(page[start + index]);
    }

    public int frequency(int index) {
      int frequency = GrowingLists.frequency(page[start + index]);
      return frequency < GrowingLists.MAX_FREQUENCY ? frequency : countInRow(document(index));
    }

    /** The first index, not before {@code from}, whose document is not below the target. */
    public int seek(int from, int target) {
      return GrowingLists.seek(page, start + from, start + count, target) - start;
    }

    private int countInRow(int document) {
      var row = new Row().wrap(rows[document]);
      short[] codes = new short[2];
      return row.seek(terms.fieldOf(term)) ? row.count(codes, Codes.write(term, codes, 0)) : 0;
    }
  }
}
