package quillstone.system.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import quillstone.engine.IndexRouter;
import quillstone.engine.IndexSettings;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.store.StoreSize;

/**
 * The program that {@link StoreLimitsTest} runs. It takes one node's stores through a load, a
 * crash, a replay, a copy to an empty folder, a restart and a merge.
 */
final class StoresAtLimits {
  /** As a log's frames are, the batches are cut by their sources' size alone. */
  private static final int BATCH_BYTES = 4 << 20;

  private final Extremes extremes;
  private final List<CollectionSpec> collections;
  private final CollectionCatalog catalog;
  private final List<String> sources;
  private final long heapBytes = Runtime.getRuntime().maxMemory();

  private StoresAtLimits(Extremes extremes, long seed) {
    this.extremes = extremes;
    // They share one mapping. The heap of many is for the controllers to limit.
    Mapping mapping = extremes.mapping();
    int shards = extremes.shards();
    collections =
        IntStream.range(0, extremes.indices())
            .mapToObj(i -> new CollectionSpec("c" + i, shards, mapping, i * shards))
            .toList();
    catalog =
        new CollectionCatalog(
            collections.stream()
                .map(spec -> CollectionCatalog.of(spec).entries().getFirst())
                .toList(),
            List.of(),
            Map.of(),
            Map.of(),
            ShardSet.EMPTY,
            ShardSet.END,
            0);
    sources = extremes.sources(heapBytes, seed);
  }

  /** Takes a folder, the limits and a seed. */
  public static void main(String[] args) throws IOException {
    new StoresAtLimits(Extremes.parse(args[1]), Long.parseLong(args[2])).run(Path.of(args[0]));
  }

  private void run(Path folder) throws IOException {
    try (IndexRouter node = open(folder.resolve("first"))) {
      node.create(catalog.shards()).join();
      write(node::apply);
    }
    try (IndexRouter node = open(folder.resolve("first"));
        IndexRouter peer = open(folder.resolve("second"))) {
      write(node::applyInBulk);
      requireAll(node);
      collections.forEach(collection -> copy(collection.shards(), node, peer));
    }
    try (IndexRouter peer = open(folder.resolve("second"))) {
      requireAll(peer);
      var takedown = new Change(put(0).key(), version(true), "{}".getBytes(UTF_8));
      peer.apply(List.of(takedown)).join();
      assertThat(peer.erase(collections.getFirst().shards(), 0).join()).isEmpty();
      assertThat(documentsOf(peer)).isEqualTo(sources.size() - 1);
    }
  }

  private IndexRouter open(Path folder) throws IOException {
    return new IndexRouter(
        Files.createDirectories(folder),
        () -> catalog,
        catalog.shards(),
        DiskGate.OPEN,
        IndexSettings.forMachine(6, heapBytes),
        new SimpleMeterRegistry());
  }

  private void write(Function<List<Change>, CompletableFuture<Void>> apply) {
    var batch = new ArrayList<Change>();
    int count = sources.size() + extremes.takedowns();
    for (int i = 0, bytes = 0; i < count; i++) {
      batch.add(i < sources.size() ? put(i) : takedown(i));
      bytes += batch.getLast().body().length;
      if (bytes >= BATCH_BYTES || i == count - 1) {
        apply.apply(List.copyOf(batch)).join();
        batch.clear();
        bytes = 0;
      }
    }
  }

  private static void copy(ShardSet shards, IndexRouter from, IndexRouter to) {
    try (ShardExport export =
        from.export(shards, new ShardExport.Limits(1 << 20, to.rewriteHeapBytes())).join()) {
      ShardImport incoming = to.receive(shards);
      ShardExport.Piece piece;
      do {
        piece = export.next().join();
        incoming.write(piece.bytes()).join();
      } while (!piece.last());
      incoming.finish().join();
    }
  }

  private void requireAll(IndexRouter node) {
    assertThat(node.problems()).isEmpty();
    assertThat(documentsOf(node)).isEqualTo(sources.size());
    for (int i = 0; i < sources.size(); i++) {
      Change put = put(i);
      assertThat(node.read(List.of(put.key()), 1).join().getFirst().body()).isEqualTo(put.body());
    }
    Change last = takedown(sources.size() + extremes.takedowns() - 1);
    assertThat(node.heads(List.of(last.key())).join()).containsExactly(last.head());
  }

  private static long documentsOf(IndexRouter node) {
    return node.sizes().values().stream().mapToLong(StoreSize::documents).sum();
  }

  private Change put(int number) {
    return change(number % collections.size(), "d" + number, false, sources.get(number));
  }

  private Change takedown(int number) {
    return change(
        number % collections.size(),
        extremes.takedownId(number),
        true,
        "{\"reason\":\"" + extremes.reason() + "\"}");
  }

  private Change change(int index, String id, boolean takenDown, String body) {
    CollectionSpec collection = collections.get(index);
    return new Change(collection.keyOf(id), version(takenDown), body.getBytes(UTF_8));
  }

  private static Version version(boolean takenDown) {
    return new Version(takenDown, 0, new Stamp(1, 1, 0));
  }
}
