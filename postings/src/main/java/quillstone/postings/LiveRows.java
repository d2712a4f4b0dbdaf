package quillstone.postings;

import org.apache.lucene.util.FixedBitSet;
import quillstone.postings.segment.PackedSegment;

/**
 * A packed segment, and its dead documents at one moment. It can be read for as long as a {@link
 * PostingsSnapshot} of that moment can.
 */
public record LiveRows(PackedSegment segment, FixedBitSet dead) {
  public int count() {
    return segment.size() - dead.cardinality();
  }
}
