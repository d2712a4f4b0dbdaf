package quillstone.postings;

import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.TailSegment;

/** A segment and which of its documents are dead. The lock of {@link NodePostings} guards it. */
final class HeldSegment {
  private final Segment segment;
  private final long tokens;
  private final DeadDocuments dead;
  private boolean merging;

  HeldSegment(Segment segment, DeadDocuments dead) {
    this.segment = segment;
    this.dead = dead;
    tokens = segment.totals().allTokens();
  }

  static long bytes(List<HeldSegment> segments) {
    return segments.stream().mapToLong(held -> held.segment.bytesUsed()).sum();
  }

  Segment segment() {
    return segment;
  }

  DeadDocuments dead() {
    return dead;
  }

  /** Returns whether a live document had the key. */
  boolean kill(Label key) {
    return dead.kill(segment.keys(), segment::label, key);
  }

  void kill(ShardSet shards) {
    dead.kill(segment.keys(), segment.size(), shards);
  }

  int live() {
    return segment.size() - dead.count();
  }

  /** Supposes that the dead documents were of average length. */
  long liveTokens() {
    return tokens * live() / Math.max(1, segment.size());
  }

  long liveTerms() {
    return (long) segment.termCount() * live() / Math.max(1, segment.size());
  }

  long liveBytes() {
    return segment.bytesUsed() * live() / Math.max(1, segment.size());
  }

  boolean isTail() {
    return segment instanceof TailSegment;
  }

  boolean isMerging() {
    return merging;
  }

  void setMerging(boolean merging) {
    this.merging = merging;
  }
}
