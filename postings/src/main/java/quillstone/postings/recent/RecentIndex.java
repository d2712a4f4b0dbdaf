package quillstone.postings.recent;

import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.RowWriter;
import quillstone.postings.row.TermDictionary;

/**
 * An append-only index on the heap. Any thread may call it.
 *
 * <p>Invariant: what has been written to an array never changes, and an array grows by being
 * copied. A snapshot therefore needs only the current arrays and counts, and readers take no lock.
 */
public final class RecentIndex {
  /** A posting has 16 bits for its document. */
  public static final int MAX_DOCUMENTS = 1 << 16;

  /** Stops a run of huge documents long before a dictionary's numbers or arrays run out. */
  private static final long MAX_BYTES = 512L << 20;

  private static final int ARRAY_OVERHEAD_BYTES = 24;

  /**
   * Sorting and packing take this much more for each term, in a few large arrays. The budgets allow
   * for that in prose, which has far fewer terms than one for every four postings, but not in
   * tables of numbers.
   */
  private static final long EXCESS_TERM_BYTES = 150;

  private static final int POSTINGS_PER_USUAL_TERM = 4;

  /** The first documents of any text bring mostly new terms. */
  private static final int USUAL_TERMS = 50_000;

  private final FieldNumbers fields;
  private final TermDictionary terms = new TermDictionary(1024);
  private final RecentField[] byField;
  private final Row cursor = new Row();
  private final RowWriter writer = new RowWriter();
  private final GrowingLists postings = new GrowingLists();
  private short[][] rows = new short[0][];
  private int size;
  private long arrayBytes;
  private long postingCount;
  private @Nullable RecentReader reader;

  public RecentIndex(Mapping mapping) {
    fields = new FieldNumbers(mapping);
    byField = new RecentField[fields.size()];
    for (int field = 0; field < byField.length; field++) {
      byField[field] = new RecentField();
    }
  }

  /** Adds a document, unless {@link #isFull}, and returns its number: 0, 1, 2 and so on. */
  public synchronized int add(AnalyzedDocument document) {
    if (size == MAX_DOCUMENTS) {
      throw new IllegalStateException("the index is full");
    }
    int known = terms.size();
    int[] numbers = terms.addAll(document.terms());
    for (int term = known; term < terms.size(); term++) {
      byField[terms.fieldOf(term)].addTerm(term);
    }
    for (int local = 0; local < numbers.length; local++) {
      byField[document.terms().fieldOf(local)].addPosting();
    }
    postings.append(size, numbers, document.frequencies(), terms.size());
    postingCount += numbers.length;
    writer.renumber(cursor.wrap(document.row()), local -> numbers[local]);
    rows = ArrayUtil.grow(rows, size + 1);
    rows[size] = writer.finish();
    arrayBytes += ARRAY_OVERHEAD_BYTES + 2L * rows[size].length;
    cursor.wrap(document.row());
    while (cursor.nextField()) {
      byField[cursor.field()].addDocument(size, cursor.length());
    }
    reader = null;
    return size++;
  }

  public synchronized boolean isFull() {
    return size == MAX_DOCUMENTS || bytesUsed() >= MAX_BYTES;
  }

  /** What it takes, or for unusually many terms, what it will take until it has been written. */
  public synchronized long bytesUsed() {
    long excessTerms =
        Math.max(0, terms.size() - USUAL_TERMS - postingCount / POSTINGS_PER_USUAL_TERM);
    return arrayBytes + terms.bytesUsed() + postings.bytesUsed() + EXCESS_TERM_BYTES * excessTerms;
  }

  /** Every document added so far, for Lucene's queries. */
  public synchronized RecentReader snapshot() {
    if (reader == null) {
      reader = new RecentReader(contents());
    }
    return reader;
  }

  /** Every document added so far. */
  public synchronized RecentSnapshot contents() {
    var frozen = new RecentField[byField.length];
    for (int field = 0; field < frozen.length; field++) {
      frozen[field] = byField[field].snapshot();
    }
    return new RecentSnapshot(fields, terms.snapshot(), frozen, postings.snapshot(), rows, size);
  }
}
