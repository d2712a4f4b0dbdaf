package quillstone.engine;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOSupplier;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.store.ShardSearcher;
import quillstone.search.SearchThreads;
import quillstone.search.SnapshotSearcher;
import quillstone.store.PoolStatus;
import quillstone.store.SegmentStore;
import quillstone.store.disk.IndexFolder;

/** One collection in one folder, with threads of its own and no cluster around it. */
public final class NodeIndex implements Closeable {
  private final SegmentStore store;
  private final SearchThreads threads;
  private final SnapshotSearcher searcher;

  /** Opens the folder as its last commit left it, or creates it. */
  public static NodeIndex open(
      Path folder,
      CollectionSpec collection,
      DiskGate gate,
      IndexSettings settings,
      MeterRegistry meters)
      throws IOException {
    return new NodeIndex(folder, IndexFolder.deviceOf(folder), collection, gate, settings, meters);
  }

  NodeIndex(
      Path folder,
      IOSupplier<Space> device,
      CollectionSpec collection,
      DiskGate gate,
      IndexSettings settings,
      MeterRegistry meters)
      throws IOException {
    store = new SegmentStore(folder, device, collection, gate, settings.store(), meters);
    PoolStatus.register(settings.store().pool(), meters);
    SegmentStore.registerGauges(meters, size -> size.applyAsLong(store));
    threads = new SearchThreads(settings.searchThreads(), settings.costlySearchCores(), meters);
    searcher = new SnapshotSearcher(collection, store, threads);
  }

  public SegmentStore store() {
    return store;
  }

  public ShardSearcher searcher() {
    return searcher;
  }

  /** Merges now what the node would merge once writes had slowed. */
  public CompletableFuture<Void> tidy() {
    return store.tidy();
  }

  /** Stops as a crash would: what was applied since the last commit is left to the log. */
  @Override
  public void close() throws IOException {
    threads.close();
    store.close();
  }
}
