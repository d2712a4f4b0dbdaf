package quillstone.search.table;

import java.util.List;
import quillstone.index.format.DocOrder;
import quillstone.index.io.BlockPool;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;
import quillstone.search.TestSegments;
import quillstone.store.IndexFollower;
import quillstone.store.Snapshot;
import quillstone.store.StoredDocument;

/** Segments in memory with a young tier, whose clock and reviews a test runs. */
final class TestFeed implements IndexFollower.Feed, AutoCloseable {
  private record Views(List<SegmentView> views) implements Snapshot {
    @Override
    public ShardSet held() {
      return ShardSet.ALL;
    }

    @Override
    public List<? extends StoredDocument> documents(Segment segment, int[] docs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Statistics.Field totals(int field, ShardSet shards) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Snapshot pinAgain() {
      return this;
    }

    @Override
    public void close() {}
  }

  final TestSegments segments;
  final YoungTier tier;
  long nanos;
  long removals;

  /** Runs once, in the middle of the tier's next long work. */
  Runnable meanwhile = () -> {};

  private final Mapping mapping;
  private final BlockPool pool;
  private long changes;

  TestFeed(Mapping mapping, long budgetBytes) {
    this.mapping = mapping;
    pool = new BlockPool(budgetBytes);
    segments = new TestSegments(mapping);
    tier = new YoungTier(mapping, this, () -> nanos);
  }

  void apply(List<Change> some) {
    segments.apply(some);
    changes += some.size();
  }

  /** Writes the write buffer and up to so many of the newest segments as one. */
  void flush(int merged) {
    List<SegmentView> views = segments.views();
    List<SegmentView> sources = views.subList(Math.max(0, views.size() - 1 - merged), views.size());
    segments.flush(merged);
    tier.rewritten(
        sources.stream().map(SegmentView::segment).toList(),
        new DocOrder(sources, _ -> true).sortedFor(mapping),
        segments.views().reversed().get(1).segment());
  }

  @Override
  public Snapshot pin() {
    return new Views(segments.views());
  }

  @Override
  public long changeCount() {
    return changes;
  }

  @Override
  public long removalCount() {
    return removals;
  }

  @Override
  public BlockPool pool() {
    return pool;
  }

  @Override
  public void attach(IndexFollower follower) {}

  @Override
  public void requestReview() {}

  @Override
  public boolean isClosed() {
    Runnable due = meanwhile;
    meanwhile = () -> {};
    due.run();
    return false;
  }

  @Override
  public void close() {
    tier.close();
  }
}
