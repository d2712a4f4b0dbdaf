package quillstone.postings.segment;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.TermList;

/** A segment's rows, before it is packed. Owned by one thread. */
public final class Draft implements AutoCloseable {
  private static final short[] NO_ROW = {};

  private final TermList terms;
  private final @Nullable SavedPostings postings;
  private final PackedRows rows;
  private final BitSet vacant = new BitSet();
  private int shard;
  private boolean packed;

  /**
   * @param terms may have some that no row holds
   * @param postings those of the very documents that will be added or skipped, or null to work them
   *     out from the rows
   * @param expectedBytes of the labels and rows. Too much costs only addresses, and too little a
   *     copy.
   */
  public Draft(TermList terms, @Nullable SavedPostings postings, long expectedBytes) {
    rows = new PackedRows(expectedBytes);
    this.terms = terms;
    this.postings = postings;
  }

  /** Documents must come in order of shard. */
  public void add(Label label, short[] row) {
    if (rows.size() == Segment.MAX_DOCUMENTS) {
      throw new IllegalStateException("a segment cannot hold more documents");
    }
    if (label.shard() < shard) {
      throw new IllegalArgumentException("shard " + label.shard() + " is out of order");
    }
    shard = label.shard();
    rows.add(label, row);
  }

  /** Leaves a document out. Saved postings go by its number, so with them its place stays. */
  public void skip() {
    if (postings != null) {
      vacant.set(rows.size());
      add(Label.of(shard, new BytesRef(), BytesRef.EMPTY_BYTES), NO_ROW);
    }
  }

  /** How many have been added. */
  public int documents() {
    return rows.size() - vacant.cardinality();
  }

  /** The places of skipped documents, which must count as dead from the start. */
  public IntStream vacancies() {
    return vacant.stream();
  }

  /**
   * Builds the segment, which takes the rows over.
   *
   * @param others the totals of the node's other documents
   */
  public PackedSegment pack(FieldNumbers fields, Totals others) {
    var keys = new Keys(rows.size());
    for (int document = 0; document < rows.size(); document++) {
      if (vacant.get(document)) {
        keys.skip(rows.label(document).shard());
      } else {
        keys.add(rows.label(document));
      }
    }
    Inversion inversion =
        postings == null
            ? new Inverter(fields, terms, rows, others)
            : postings.of(fields, terms, rows.size());
    var segment = new PackedSegment(fields, keys, rows, inversion);
    packed = true;
    return segment;
  }

  @Override
  public void close() {
    if (!packed) {
      rows.close();
    }
  }
}
