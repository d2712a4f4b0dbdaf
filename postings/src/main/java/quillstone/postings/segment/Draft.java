package quillstone.postings.segment;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.TermList;

/** A segment's rows on the heap, before it is packed. Owned by one thread. */
public final class Draft {
  private static final short[] NO_ROW = {};

  private final TermList terms;
  private final @Nullable SavedPostings postings;
  private final List<Label> labels = new ArrayList<>();
  private final List<short[]> rows = new ArrayList<>();
  private final BitSet vacant = new BitSet();
  private int shard;

  /**
   * @param terms may have some that no row holds
   * @param postings those of the very documents that will be added or skipped, or null to work them
   *     out from the rows
   */
  public Draft(TermList terms, @Nullable SavedPostings postings) {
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
    labels.add(label);
    rows.add(row);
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
   * Builds the segment.
   *
   * @param others the totals of the node's other documents
   */
  public PackedSegment pack(FieldNumbers fields, Totals others) {
    var keys = new Keys(labels.size());
    for (int document = 0; document < labels.size(); document++) {
      if (vacant.get(document)) {
        keys.skip(labels.get(document).shard());
      } else {
        keys.add(labels.get(document));
      }
    }
    short[][] units = rows.toArray(short[][]::new);
    return new PackedSegment(
        fields,
        keys,
        labels.toArray(Label[]::new),
        units,
        postings == null
            ? new Inverter(fields, terms, units, others)
            : postings.of(fields, terms, units.length));
  }
}
