package quillstone.store.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Statistics;
import quillstone.store.Snapshot;
import quillstone.store.StoredDocument;

/** A catalog whose files can be read between {@link IndexState#pin} and {@link #close}. */
public final class IndexSnapshot implements Snapshot {
  private final Catalog catalog;
  private final FieldTotals totals;
  private final Epoch epoch;
  private final List<SegmentView> views = new ArrayList<>();

  IndexSnapshot(Catalog catalog, FieldTotals totals, Epoch epoch) {
    this.catalog = catalog;
    this.totals = totals;
    this.epoch = epoch;
    for (MaskedSource masked : catalog.sources()) {
      if (masked.hasIndex() && masked.view().liveCount() > 0) {
        views.add(masked.view());
      }
    }
  }

  public Catalog catalog() {
    return catalog;
  }

  @Override
  public ShardSet held() {
    return catalog.whole();
  }

  @Override
  public ShardSet present() {
    return catalog.held();
  }

  @Override
  public List<SegmentView> views() {
    return Collections.unmodifiableList(views);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A buffer's index compares by content, which is slow.
  public List<? extends StoredDocument> documents(Segment segment, int[] docs) {
    for (MaskedSource masked : catalog.sources()) {
      if (masked.source().index() == segment) {
        return masked.source().documents(docs);
      }
    }
    throw new IllegalArgumentException("the segment is not in this snapshot");
  }

  @Override
  public Statistics.Field totals(int field, ShardSet shards) {
    return totals.sum(field, shards.intersect(held()));
  }

  long totalsBytes() {
    return totals.heapBytes();
  }

  @Override
  public IndexSnapshot pinAgain() {
    if (!tryPin()) {
      throw new IllegalStateException("the snapshot was not pinned");
    }
    return this;
  }

  @Override
  public boolean isRecalled() {
    return epoch.isRecalled();
  }

  boolean tryPin() {
    return epoch.tryEnter();
  }

  @Override
  public void close() {
    epoch.leave();
  }
}
