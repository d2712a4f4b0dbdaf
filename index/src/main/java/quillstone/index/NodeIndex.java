package quillstone.index;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import quillstone.index.disk.IndexFolder;
import quillstone.index.disk.RowsFiles;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.search.Searcher;
import quillstone.index.state.Derived;
import quillstone.index.state.Ledger;
import quillstone.index.upkeep.Pace;
import quillstone.index.upkeep.Saver;
import quillstone.index.upkeep.ShardOpener;
import quillstone.index.upkeep.Upkeep;
import quillstone.index.upkeep.Workers;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardSearcher;
import quillstone.model.store.ShardStore;
import quillstone.postings.NodePostings;

/** The shards in one folder, and the threads that write and search them. */
public final class NodeIndex implements Closeable {

  /** Each holds a segment on the heap while it packs it. */
  private static final int MAX_LOADERS = 4;

  private final Workers janitor = new Workers("index-remove", 1);
  private final Workers packers = new Workers("index-pack", NodePostings.MERGE_THREADS);
  private final Workers loaders;
  private final NodePostings postings;
  private final Derived derived;
  private final Segments segments;
  private final RowsFiles rowsFiles;
  private final Ledger ledger;
  private final Upkeep upkeep;
  private final SegmentStore store;
  private final Searcher searcher;

  /** Opens the folder as its last checkpoint left it, or creates it. Verifies every file. */
  public static NodeIndex open(
      Path folder, Archive archive, DiskGate gate, IndexSettings settings, MeterRegistry meters)
      throws IOException {
    return open(folder, IndexFolder.deviceOf(folder), archive, gate, settings, meters);
  }

  static NodeIndex open(
      Path folder,
      IOSupplier<Space> device,
      Archive archive,
      DiskGate gate,
      IndexSettings settings,
      MeterRegistry meters)
      throws IOException {
    var index =
        new NodeIndex(
            new IndexFolder(folder, Pace.restingAt(gate), device), archive, settings, meters);
    // The folder may be new, and its own name must be durable before any commit inside it is.
    DurableFiles.syncFolder(folder.resolve(".."));
    return index;
  }

  private NodeIndex(
      IndexFolder folder, Archive archive, IndexSettings settings, MeterRegistry meters)
      throws IOException {
    segments = new Segments(folder, janitor);
    // A node that is starting gets no queries yet, so the cores of its searches are free.
    loaders = new Workers("index-load", Math.min(settings.searchThreads(), MAX_LOADERS));
    postings = new NodePostings(archive.mapping(), settings.postings(), packers);
    rowsFiles = new RowsFiles(archive, folder);
    derived = new Derived(postings, loaders, rowsFiles);
    ledger = new Ledger(archive, settings.recentBytes(), derived);
    try {
      ledger.add(new ShardOpener(archive, segments).openAll(settings.searchThreads()));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(janitor::close, folder, segments);
      throw e;
    }
    var pace = new Pace(settings.upkeepShare(), settings.threadsBesideSearches());
    upkeep =
        Upkeep.start(
            archive,
            ledger,
            segments,
            new Saver(ledger, derived, rowsFiles, folder::space, pace, settings.largeNode()),
            pace,
            settings.foldThreads(),
            settings.mergeThreads(),
            meters);
    store = new SegmentStore(archive, segments, ledger, upkeep, pace, settings);
    searcher =
        new Searcher(
            archive,
            ledger,
            pace,
            upkeep.scrubber()::suspect,
            settings.searchThreads(),
            settings.costlySearchCores(),
            meters);
    Gauge.builder("quillstone.index.recent.bytes", ledger::recentBytes).register(meters);
    Gauge.builder("quillstone.index.segments", () -> segments.all().size()).register(meters);
    Gauge.builder("quillstone.index.disk.bytes", this::diskBytes).register(meters);
    Gauge.builder("quillstone.postings.bytes", postings::bytesUsed).register(meters);
    FunctionCounter.builder("quillstone.postings.restored", rowsFiles, RowsFiles::restored)
        .register(meters);
    Gauge.builder("quillstone.postings.segments", postings::segmentCount).register(meters);
  }

  public ShardStore store() {
    return store;
  }

  public ShardSearcher searcher() {
    return searcher;
  }

  /** Completes once searches of the shards held now run at full speed. They are right before. */
  public CompletableFuture<Void> warm() {
    return derived.loaded();
  }

  /** Merges now what the node would merge once writes had slowed and searches had begun. */
  public CompletableFuture<Void> tidy() {
    return upkeep.merges().tidy().thenCompose(_ -> loaders.run(postings::awaitMerges));
  }

  /** Stops as a crash would: what was applied since the last checkpoint is left to the log. */
  @Override
  public void close() throws IOException {
    ledger.close();
    segments.folder().close();
    searcher.close();
    store.close();
    upkeep.close();
    postings.close();
    loaders.close();
    packers.close();
    janitor.close();
    segments.close();
  }

  private long diskBytes() {
    return segments.all().stream().mapToLong(Segment::bytes).sum() + rowsFiles.bytes();
  }
}
