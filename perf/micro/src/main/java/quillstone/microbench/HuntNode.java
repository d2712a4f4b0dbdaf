package quillstone.microbench;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import quillstone.engine.IndexSettings;
import quillstone.engine.NodeIndex;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Task;
import quillstone.store.StoreSettings;

/** A node's real store and searcher, with a few recent writes on top of a tidied load. */
final class HuntNode implements Closeable {
  private static final int BATCH = 1000;
  private static final int REWRITTEN_ONE_IN = 499;

  private final NodeIndex index;
  private final int shards;

  /** Loads the corpus unless an earlier run has. */
  HuntNode(HuntCorpus corpus, int shards, Path folder) throws IOException {
    this.shards = shards;
    var store = StoreSettings.forMachine(2, Runtime.getRuntime().maxMemory());
    index =
        NodeIndex.open(
            Files.createDirectories(folder),
            new CollectionSpec("hunt", shards, HuntCorpus.MAPPING),
            DiskGate.OPEN,
            new IndexSettings(1, 1, store),
            new SimpleMeterRegistry());
    if (index.store().shards().isEmpty()) {
      index.store().create(ShardSet.range(0, shards)).join();
      write(corpus, _ -> true, corpus::source, 1);
      index.store().checkpoint().join();
      index.tidy().join();
      index.store().checkpoint().join();
    }
    write(corpus, n -> !corpus.isLive(n), _ -> new byte[0], 2);
    write(corpus, n -> corpus.isLive(n) && n % REWRITTEN_ONE_IN == 0, corpus::source, 2);
  }

  TimedJob.Result run(Task task) {
    return TimedJob.run(index.searcher(), task, ShardSet.range(0, shards));
  }

  @Override
  public void close() throws IOException {
    index.close();
  }

  private void write(HuntCorpus corpus, IntPredicate chosen, IntFunction<byte[]> body, long clock) {
    var version = new Version(false, 0, new Stamp(1, clock, 0));
    IntStream.range(0, corpus.size())
        .filter(chosen)
        .mapToObj(n -> new Change(Key.of(HuntCorpus.id(n), shards), version, body.apply(n)))
        .gather(Gatherers.windowFixed(BATCH))
        .forEach((List<Change> batch) -> index.store().apply(batch).join());
  }
}
