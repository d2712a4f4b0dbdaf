package quillstone.search.table;

import java.util.ArrayList;
import java.util.List;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.io.BlockPool;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;
import quillstone.store.IndexFollower;

/**
 * Makes a table of the live documents of some views. It numbers them at once, so that its {@link
 * #maps} can follow the flushes and merges that end while it works.
 */
final class TableBuilder {
  final SegmentMaps maps = new SegmentMaps();
  private final List<SegmentView> views;
  private int docs;

  TableBuilder(List<SegmentView> views) {
    this.views = views;
    for (SegmentView view : views) {
      SegmentMap map = maps.of(WriteBuffer.identityOf(view.segment()));
      for (int local = 0; local < view.segment().size(); local++) {
        if (!view.deletions().contains(local)) {
          map.put(local, docs++);
        }
      }
    }
  }

  /** The poll may throw to stop it. */
  TableFollower build(
      Mapping mapping, Statistics statistics, IndexFollower.Feed feed, Runnable poll) {
    BlockPool pool = feed.pool();
    var sources = new ArrayList<SegmentRows>();
    IntMemory memory = null;
    try {
      for (SegmentView view : views) {
        sources.add(new SegmentRows(mapping, view.segment()));
        sources.getLast().invert(mapping, pool, poll);
      }
      var census = new TableCensus(mapping, statistics, sources, docs);
      memory = new IntMemory(pool, census.mostInts());
      var table = new YoungTable(mapping, census, memory);
      write(table, sources, poll);
      return new TableFollower(table, maps, feed);
    } catch (RuntimeException | Error e) {
      if (memory != null) {
        memory.close();
      }
      throw e;
    } finally {
      sources.forEach(SegmentRows::close);
    }
  }

  /** It counts every list before it fills any, so none has to move. */
  private void write(YoungTable table, List<SegmentRows> sources, Runnable poll) {
    var writer = new TableWriter(table);
    for (int i = 0; i < views.size(); i++) {
      int[][] handles = new int[table.mapping.fields().size()][0];
      for (int local = 0; local < views.get(i).segment().size(); local++) {
        if (!views.get(i).deletions().contains(local)) {
          poll.run();
          var _ = writer.store(sources.get(i), local, handles);
        }
      }
      sources.get(i).close();
    }
    for (int turn = 0; turn < 2 * docs; turn++) {
      poll.run();
      writer.post(turn % docs, turn < docs);
    }
  }
}
