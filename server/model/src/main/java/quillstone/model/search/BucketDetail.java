package quillstone.model.search;

import quillstone.model.wire.Tag;

/** What a bucket knows of its documents beside their number. */
public sealed interface BucketDetail permits BucketDetail.Inner, NumberSummary, DistinctValues {
  /** That of two disjoint sets of documents together. The other is of the same kind. */
  BucketDetail plus(BucketDetail other);

  long heapBytes();

  /** The counts of a further facet. */
  @Tag(1)
  record Inner(FacetCounts counts) implements BucketDetail {
    /** The heap of its objects and of their arrays' headers. */
    public static final int FRAME_BYTES = 112;

    @Override
    public BucketDetail plus(BucketDetail other) {
      return new Inner(counts.plus(((Inner) other).counts));
    }

    @Override
    public long heapBytes() {
      return FRAME_BYTES + counts.heapBytes();
    }
  }
}
