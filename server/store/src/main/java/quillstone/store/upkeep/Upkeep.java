package quillstone.store.upkeep;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.StoreSettings;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.IndexState;
import quillstone.store.state.Unindexed;

/** All of a store's background work. */
public record Upkeep(
    Flusher flusher,
    Merger merger,
    Committer committer,
    Inspector inspector,
    Scrubber scrubber,
    SegmentEraser eraser,
    Workers exporter)
    implements AutoCloseable {
  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(5);

  /** Two for each of four receivers. */
  private static final int EXPORTS_AT_ONCE = 8;

  public static Upkeep start(
      CollectionSpec collection,
      IndexState state,
      SegmentFiles files,
      List<Manifest.Entry> damaged,
      ShardSet unaccounted,
      Unindexed unindexed,
      Pace pace,
      StoreSettings settings,
      MeterRegistry meters) {
    var committer =
        new Committer(collection, state, files, damaged, unaccounted, unindexed, SWEEP_PAUSE);
    var inspector = new Inspector(state, files.folder(), committer, settings.badSectorAge());
    var merger = new Merger(state, files, inspector, pace, settings, meters);
    return new Upkeep(
        new Flusher(state, files, merger, pace, settings.flushThreads(), meters),
        merger,
        committer,
        inspector,
        new Scrubber(state, inspector),
        new SegmentEraser(state, files, merger, committer, settings.threadsBesideSearches()),
        new Workers("index-export", EXPORTS_AT_ONCE));
  }

  @Override
  public void close() {
    exporter.close();
    eraser.close();
    flusher.close();
    merger.close();
    scrubber.close();
    inspector.close();

    committer.close();
  }
}
