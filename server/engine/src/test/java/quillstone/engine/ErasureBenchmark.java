package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.StandardCorpus;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/**
 * Times erasure passes over one node's index, each after the writes of half an hour at the target's
 * rate. Its arguments are a folder, which is loaded if it is new, the shards, the documents and the
 * passes.
 */
final class ErasureBenchmark {
  /**
   * A shard of 2 million gets 540 takedowns in half an hour, and 15 times as many edits and
   * deletes.
   */
  private static final int DOCUMENTS_PER_TAKEDOWN = 3_700;

  private static final int EDITS_PER_TAKEDOWN = 15;
  private static final int BULK = 2_000;
  private static final Corpus CORPUS = new StandardCorpus(1);

  private ErasureBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    int shards = Integer.parseInt(arguments[1]);
    int documents = Integer.parseInt(arguments[2]);
    boolean isNew = !Files.exists(folder);
    Runtime runtime = Runtime.getRuntime();
    var settings = IndexSettings.forMachine(runtime.availableProcessors(), runtime.maxMemory());
    try (var index =
        new TestIndex(
            folder,
            new CollectionSpec("archive", shards, Mapping.DEFAULT),
            settings,
            DiskGate.OPEN)) {
      for (int from = 0; isNew && from < documents; from += BULK) {
        var numbers = IntStream.range(from, Math.min(documents, from + BULK));
        await(index.store().applyInBulk(changes(numbers, shards, /* takenDown= */ false)));
      }
      await(index.node.tidy());
      var random = new SplittableRandom();
      for (int pass = 0; pass < Integer.parseInt(arguments[3]); pass++) {
        int takedowns = Math.ceilDiv(documents, DOCUMENTS_PER_TAKEDOWN);
        index.apply(
            changes(
                random.ints((long) EDITS_PER_TAKEDOWN * takedowns, 0, documents),
                shards,
                /* takenDown= */ false));
        index.apply(changes(random.ints(takedowns, 0, documents), shards, /* takenDown= */ true));
        index.checkpoint();
        await(index.node.tidy());
        time(index, documents);
      }
    }
  }

  private static void time(TestIndex index, int documents) {
    var process = ProcessHandle.current();
    Duration before = process.info().totalCpuDuration().orElseThrow();
    long start = System.nanoTime();
    await(index.store().erase(index.all, 0));
    System.out.printf(
        "erase: %.1f s, %.1f us of the process's CPU for each document; %.0f files of %.0f bytes a document%n",
        (System.nanoTime() - start) / 1e9,
        process.info().totalCpuDuration().orElseThrow().minus(before).toNanos() / 1e3 / documents,
        index.meters.get("quillstone.index.segments").gauge().value(),
        index.meters.get("quillstone.index.disk.bytes").gauge().value() / documents);
  }

  private static List<Change> changes(IntStream numbers, int shards, boolean takenDown) {
    long clock = System.currentTimeMillis();
    return numbers
        .parallel()
        .distinct()
        .mapToObj(
            number ->
                new Change(
                    Key.of(Corpus.id(number), shards),
                    new Version(takenDown, 0, new Stamp(1, clock, number)),
                    takenDown ? "{}".getBytes(UTF_8) : CORPUS.source(number, 0)))
        .toList();
  }
}
