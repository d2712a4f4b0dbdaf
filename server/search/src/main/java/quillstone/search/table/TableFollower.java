package quillstone.search.table;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.SegmentView;
import quillstone.store.IndexFollower;
import quillstone.store.Snapshot;

/**
 * Keeps one table up with the snapshots that are searched. The first search that sees a fresh
 * document appends it, so writes never wait for the table. No search waits for it either: a view
 * that cannot be brought up at once is just not covered. Thread-safe.
 */
final class TableFollower {
  /** One long document may take a search so many times its words past them. */
  private static final long OVERRUN = 4;

  final YoungTable table;
  final SegmentMaps maps;

  /** Guards the writer, the handles, and all changes of maps and layouts. */
  private final ReentrantLock writing = new ReentrantLock();

  private final IndexFollower.Feed feed;
  private final TableWriter writer;

  // The handles of the terms of the write buffer that was appended from last.
  private @Nullable SegmentMap handlesOwner;
  private int[][] handles = {};

  private volatile boolean broken;
  private volatile @Nullable TableLayout latest;

  /** For the searches that were waiting when the segments changed. */
  private volatile @Nullable TableLayout previous;

  TableFollower(YoungTable table, SegmentMaps maps, IndexFollower.Feed feed) {
    this.feed = feed;
    this.table = table;
    this.maps = maps;
    writer = new TableWriter(table);
  }

  /** Null if the table is gone. It first appends about so many words from write buffers. */
  @Nullable TableView open(List<SegmentView> views, int words) {
    if (views.size() > TableLayout.MAX_VIEWS || !table.tryEnter()) {
      return null;
    }
    try {
      TableLayout layout = layoutOf(views);
      var opened = new TableView(table, layout.places, views);
      for (int i = 0; i < views.size(); i++) {
        if (layout.covers(i, views.get(i)) || tryCovering(layout, i, views.get(i), words)) {
          opened.cover(i);
        }
      }
      return opened;
    } catch (RuntimeException | Error e) {
      table.leave();
      throw e;
    }
  }

  /** How many of a view's live documents the table lacks. */
  int countLacking(SegmentView view) {
    SegmentMap map = maps.of(WriteBuffer.identityOf(view.segment()));
    int lacking = 0;
    for (int local = map.checked; local < view.segment().size(); local++) {
      lacking += map.get(local) == SegmentMap.NONE && !view.deletions().contains(local) ? 1 : 0;
    }
    return lacking;
  }

  /** Appends all that it lacks of a view, and lets searches in between its documents. */
  void appendAll(SegmentView view, SegmentRows rows, Runnable poll) {
    SegmentMap map = maps.of(WriteBuffer.identityOf(view.segment()));
    for (boolean more = true; more; ) {
      poll.run();
      writing.lock();
      try {
        more = findLacking(map, view) && append(map, rows);
      } finally {
        writing.unlock();
      }
    }
  }

  /** From 0 to 1, at which it takes no more. */
  double fill() {
    return broken ? 1 : table.fill();
  }

  private TableLayout layoutOf(List<SegmentView> views) {
    TableLayout newer = latest;
    if (newer != null && newer.isOf(views)) {
      return newer;
    }
    TableLayout older = previous;
    if (older != null && older.isOf(views)) {
      return older;
    }
    var made = new TableLayout(views, table.capacity, maps::of);
    previous = newer;
    latest = made;
    return made;
  }

  private boolean tryCovering(TableLayout layout, int index, SegmentView view, int words) {
    SegmentMap map = layout.maps[index];
    boolean isBuffer = WriteBuffer.isSnapshot(view.segment());
    if (!(isBuffer || map.isStarted())
        || !SegmentMaps.canMap(view.segment())
        || !writing.tryLock()) {
      return false;
    }
    try {
      if (findLacking(map, view) && isBuffer) {
        appendFresh(map, WriteBuffer.identityOf(view.segment()), words);
      }
      layout.extend(index);
    } finally {
      writing.unlock();
    }
    return layout.covers(index, view);
  }

  /** It goes by the latest snapshot. The search's own might bring back what has been erased. */
  private void appendFresh(SegmentMap map, Object buffer, int words) {
    if (words == 0 || broken) {
      return;
    }
    try (Snapshot now = feed.pin()) {
      for (SegmentView view : now.views()) {
        if (WriteBuffer.identityOf(view.segment()).equals(buffer) && findLacking(map, view)) {
          appendSome(map, view, words);
        }
      }
    }
  }

  private void appendSome(SegmentMap map, SegmentView view, int words) {
    if (!map.equals(handlesOwner)) {
      handlesOwner = map;
      handles = SegmentRows.noHandles(table.mapping);
    }
    var rows = new SegmentRows(table.mapping, view.segment(), handles);
    long left = words;
    do {
      left -= handles.length;
      left -= SegmentRows.countWords(table.mapping, view.segment(), map.checked, map.checked + 1);
    } while (left >= -OVERRUN * words && append(map, rows) && left > 0 && findLacking(map, view));
  }

  /** Moves the map on to the view's first live document that the table lacks, if there is one. */
  private static boolean findLacking(SegmentMap map, SegmentView view) {
    for (int size = view.segment().size(); map.checked < size; map.checked++) {
      if (map.get(map.checked) == SegmentMap.NONE) {
        if (!view.deletions().contains(map.checked)) {
          return true;
        }
        if (view.deletions().count() > map.minDeletions) {
          map.minDeletions = view.deletions().count();
        }
      }
    }
    return false;
  }

  /** A document that was left half added is in no map, so it is live in no view. */
  private boolean append(SegmentMap map, SegmentRows rows) {
    if (broken) {
      return false;
    }
    boolean added = false;
    try {
      int doc = writer.add(rows, map.checked);
      map.put(map.checked, doc);
      added = true;
    } catch (TableFullException _) {
      // The next review builds another.
    } finally {
      broken = !added;
    }
    return added;
  }
}
