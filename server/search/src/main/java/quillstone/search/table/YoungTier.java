package quillstone.search.table;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.DocOrder;
import quillstone.index.io.BlockPool;
import quillstone.index.io.BlockUnavailableException;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;
import quillstone.store.IndexFollower;
import quillstone.store.Snapshot;

/**
 * A store's table, while one pays: builds it, replaces it and drops it, off the path of searches
 * and of writes. The old one serves until the new one is ready. Thread-safe.
 */
public final class YoungTier implements IndexFollower {
  /** A larger store has none. Beside large segments it is no quicker than the small ones. */
  public static final int MAX_DOCS = 1 << 17;

  /** A search appends for about a millisecond at most. */
  private static final int WORDS_PER_SEARCH = 1 << 13;

  private static final double MOST_FILL = 0.95;

  /**
   * A table is replaced with up to this share of its room unused, by chance. Replicas get the same
   * writes, and would otherwise all be building, and slow, at the same time.
   */
  private static final double MOST_UNUSED_SHARE = 0.5;

  private static final int NEGLIGIBLE_DOCS = 1 << 12;
  private static final long RETRY_NANOS = SECONDS.toNanos(10);
  private static final int MAX_DOUBLINGS = 5;

  /** An erasure replaces a table so old in any case, and so superseded text leaves it too. */
  private static final long DEAD_TEXT_NANOS = HOURS.toNanos(1);

  private final Feed feed;
  private final LongSupplier clock;
  private final LongAdder searches = new LongAdder();
  private final AtomicBoolean reviewRequested = new AtomicBoolean();
  private volatile Mapping mapping;
  private volatile long reviewedNanos;
  private volatile Statistics statistics = Statistics.NONE;
  private volatile boolean appending = true;
  private volatile @Nullable TableFollower current;
  private volatile @Nullable SegmentMaps building;

  // Owned by the feed's thread.
  private final TablePayoff payoff = new TablePayoff();
  private final SplittableRandom random;
  private long nextBuildNanos;
  private int failures;
  private long builtNanos;
  private long builtAfterRemovals;
  private double fillToRebuild = MOST_FILL;

  /** How many documents the memory had room for at the last build. */
  private long affordableDocs;

  /** The clock gives nanoseconds. The caller attaches it to the feed. */
  public YoungTier(Mapping mapping, Feed feed, LongSupplier clock) {
    this.mapping = mapping;
    this.feed = feed;
    this.clock = clock;
    nextBuildNanos = clock.getAsLong();
    random = new SplittableRandom(nextBuildNanos);
    reviewedNanos = nextBuildNanos - TablePayoff.WINDOW_NANOS;
  }

  /** Later tables have the fields of this mapping, which must continue the last. */
  public void extend(Mapping later) {
    mapping = later;
  }

  /** Notes a ranking that a table could serve, and the average lengths that it scores on. */
  public void countSearch(Statistics theirs) {
    searches.increment();
    if (clock.getAsLong() - reviewedNanos >= TablePayoff.WINDOW_NANOS
        && reviewRequested.compareAndSet(false, true)) {
      var fields = new HashMap<>(statistics.fields());
      fields.putAll(theirs.fields());
      fields.keySet().removeIf(name -> mapping.numberOf(name) < 0);
      statistics = new Statistics(fields, Map.of());
      feed.requestReview();
    }
  }

  /** The table for a snapshot's views, which the caller must close, or null if there is none. */
  public @Nullable TableView open(List<SegmentView> views) {
    TableFollower follower = current;
    return follower == null ? null : follower.open(views, appending ? WORDS_PER_SEARCH : 0);
  }

  @Override
  public void rewritten(List<Segment> sources, DocOrder order, Segment result) {
    // In this order, a table that is just being finished is seen as one or the other.
    SegmentMaps next = building;
    TableFollower follower = current;
    if (next != null && result.size() <= 2 * MAX_DOCS) {
      next.carryOver(sources, order, result);
    }
    if (follower != null && result.size() <= follower.table.capacity) {
      follower.maps.carryOver(sources, order, result);
    }
  }

  @Override
  public long searchCount() {
    return searches.sum();
  }

  @Override
  public long coveredDocuments() {
    TableFollower follower = current;
    return follower == null || !appending ? 0 : follower.table.size();
  }

  @Override
  public void review() {
    long nowNanos = clock.getAsLong();
    reviewedNanos = nowNanos;
    reviewRequested.set(false);
    try (Snapshot snapshot = feed.pin()) {
      payoff.observe(
          nowNanos, searches.sum(), feed.changeCount(), liveCount(snapshot.views()) <= MAX_DOCS);
    }
    appending = payoff.isWorthAppending();
    BlockPool pool = feed.pool();
    if (!payoff.isWorthKeeping()
        || pool.spare().isWantedBack()
        || pool.usedBytes() > pool.budgetBytes()) {
      replace(null);
    } else if (payoff.isWorthBuilding() && !catchUp(current) && nowNanos - nextBuildNanos >= 0) {
      rebuild();
    }
  }

  @Override
  public void forgetDead() {
    TableFollower old = current;
    boolean isClean =
        feed.removalCount() == builtAfterRemovals
            && clock.getAsLong() - builtNanos < DEAD_TEXT_NANOS;
    if (old == null || isClean) {
      return;
    }
    try {
      if (payoff.isWorthBuilding()) {
        rebuild();
      }
    } finally {
      if (old.equals(current)) {
        replace(null);
      }
    }
  }

  /** Builds a table now if there is memory for one, whether or not it pays. */
  public void rebuild() {
    long startNanos = clock.getAsLong();
    long restNanos = RETRY_NANOS << Math.min(failures++, MAX_DOUBLINGS);
    long removals = feed.removalCount();
    try {
      TableFollower next = build();
      double room = Math.max(0, MOST_FILL - next.fill());
      fillToRebuild = MOST_FILL - random.nextDouble(MOST_UNUSED_SHARE) * room;
      try {
        var _ = catchUp(next);
      } finally {
        replace(next);
      }
      builtNanos = startNanos;
      builtAfterRemovals = removals;
      restNanos = 0;
      failures = 0;
    } catch (TableFullException _) {
      // There may be room once the old one has gone.
      restNanos = current == null ? restNanos : 0;
      replace(null);
    } catch (BlockUnavailableException | CancellationException _) {
      // Searches go on without it.
    } finally {
      building = null;
      // So it builds for half of the time at most.
      long nowNanos = clock.getAsLong();
      nextBuildNanos = nowNanos + restNanos + (nowNanos - startNanos);
    }
  }

  @Override
  public void close() {
    replace(null);
  }

  private TableFollower build() {
    try (Snapshot snapshot = feed.pin()) {
      var builder = new TableBuilder(mapping, affordable(snapshot.views()), this::poll);
      building = builder.maps;
      return builder.build(statistics, feed);
    }
  }

  /** False if a new table is due. */
  private boolean catchUp(@Nullable TableFollower follower) {
    try {
      return follower != null
          && follower.table.fieldCount() == mapping.fields().size()
          && appendLacking(follower)
          && follower.fill() < fillToRebuild;
    } catch (TableFullException | BlockUnavailableException | CancellationException _) {
      return false;
    }
  }

  /** Appends what searches have left of the young segments. False if a new table is better. */
  private boolean appendLacking(TableFollower follower) {
    YoungTable table = follower.table;
    try (Snapshot snapshot = feed.pin()) {
      List<SegmentView> young = young(snapshot.views(), affordableDocs);
      int lacking = young.stream().mapToInt(follower::countLacking).sum();
      long held = liveCount(young) - lacking;
      if (table.size() > 2 * held + NEGLIGIBLE_DOCS || lacking > table.capacity - table.size()) {
        return false;
      }
      for (SegmentView view : young) {
        if (lacking > 0 && follower.countLacking(view) > 0) {
          try (var rows =
                  new SegmentRows(
                      table.mapping, view.segment(), SegmentRows.noHandles(table.mapping));
              var heap = new TableHeap()) {
            rows.invert(table.mapping, feed.pool(), heap, this::poll);
            follower.appendAll(view, rows, this::poll);
          }
        }
      }
    }
    return true;
  }

  /** The young views that there is memory for, beside the table that will later replace theirs. */
  private List<SegmentView> affordable(List<SegmentView> views) {
    BlockPool pool = feed.pool();
    TableFollower old = current;
    long oldBytes = old == null ? 0 : IntMemory.offsetOf(old.table.memory.top());
    long bytes = (pool.budgetBytes() / 4 * 3 - pool.usedBytes() + oldBytes) / 2;
    var chosen = new ArrayList<SegmentView>();
    affordableDocs = Integer.MAX_VALUE;
    for (SegmentView view : young(views, affordableDocs).reversed()) {
      int size = view.segment().size();
      bytes -=
          YoungTable.bytesFor(
              mapping, SegmentRows.countWords(mapping, view.segment(), 0, size), size);
      if (bytes < 0 || SegmentRows.hasTooLongRow(mapping, view.segment())) {
        affordableDocs = liveCount(chosen) + view.liveCount() / 2;
        break;
      }
      chosen.addFirst(view);
    }
    if (chosen.isEmpty()) {
      replace(null);
      throw new TableFullException();
    }
    return chosen;
  }

  private static long liveCount(List<SegmentView> views) {
    return views.stream().mapToLong(SegmentView::liveCount).sum();
  }

  /** As many of the last and smallest views as the limits allow. */
  private static List<SegmentView> young(List<SegmentView> views, long mostDocs) {
    long room = Math.min(mostDocs, MAX_DOCS);
    int first = views.size();
    while (first > 0
        && SegmentMaps.canMap(views.get(first - 1).segment())
        && views.get(first - 1).liveCount() <= room) {
      room -= views.get(--first).liveCount();
    }
    return views.subList(first, views.size());
  }

  private void replace(@Nullable TableFollower next) {
    TableFollower old = current;
    current = next;
    if (old != null) {
      old.table.close();
    }
  }

  private void poll() {
    if (feed.isClosed()) {
      throw new CancellationException();
    }
  }
}
