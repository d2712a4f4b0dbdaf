package quillstone.index.segment;

/** A segment as it stands at one moment. A search reads a list of these. */
public record SegmentView(Segment segment, Deletions deletions) {
  public int liveCount() {
    return segment.size() - deletions.count();
  }

  public SegmentView without(int doc) {
    return new SegmentView(segment, deletions.with(doc));
  }
}
