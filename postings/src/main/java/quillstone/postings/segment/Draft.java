package quillstone.postings.segment;

import java.util.ArrayList;
import java.util.List;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.TermDictionary;

/** A segment's rows on the heap, before it has postings. Owned by one thread. */
public final class Draft {
  private final TermDictionary terms;
  private final List<Label> labels = new ArrayList<>();
  private final List<short[]> rows = new ArrayList<>();

  /** The dictionary may have terms that no row holds. */
  public Draft(TermDictionary terms) {
    this.terms = terms;
  }

  public TermDictionary terms() {
    return terms;
  }

  /** Documents must come in order of shard. */
  public void add(Label label, short[] row) {
    if (rows.size() == Segment.MAX_DOCUMENTS) {
      throw new IllegalStateException("a segment cannot hold more documents");
    }
    if (!isEmpty() && label.shard() < labels.getLast().shard()) {
      throw new IllegalArgumentException("shard " + label.shard() + " is out of order");
    }
    labels.add(label);
    rows.add(row);
  }

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  /**
   * Builds the segment.
   *
   * @param others the totals of the node's other documents
   */
  public PackedSegment pack(FieldNumbers fields, Totals others) {
    return new PackedSegment(
        fields, labels.toArray(Label[]::new), terms, rows.toArray(short[][]::new), others);
  }
}
