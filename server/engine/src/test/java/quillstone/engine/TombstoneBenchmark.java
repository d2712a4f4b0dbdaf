package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;

/**
 * Times one shard with years of deletes and takedowns. Its arguments are an empty folder and the
 * number of tombstones. Run it in a small heap.
 */
final class TombstoneBenchmark {
  private static final int BATCH = 1000;
  private static final int DOCUMENTS = 10_000;
  private static final int PAGE = 1000;
  private static final byte[] RECEIPT =
      """
      {"by":"clerk","reason":"sealed by order","at":"2026-01-01T00:00:00Z","erased":"2026-01-01T00:30:00Z"}"""
          .getBytes(UTF_8);

  private interface Step {
    void run(int number) throws IOException;
  }

  private TombstoneBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int count = Integer.parseInt(arguments[1]);
    var changes = new Changes(1);
    Runtime runtime = Runtime.getRuntime();
    var settings = IndexSettings.forMachine(runtime.availableProcessors(), runtime.maxMemory());
    try (var index =
        new TestIndex(Path.of(arguments[0]), changes.collection, settings, DiskGate.OPEN)) {
      time(
          "storing a thousand tombstones",
          count / BATCH,
          batch ->
              index.apply(
                  IntStream.range(0, BATCH).mapToObj(i -> old(batch * BATCH + i)).toList()));
      time("tidying", 1, _ -> index.node.tidy().join());
      index.apply(changes.puts(DOCUMENTS, "text"));
      index.checkpoint();
      time("a restart", 1, _ -> index.restart());
      time("a put", DOCUMENTS, i -> index.apply(List.of(changes.put(idOf(count + i), "text"))));
      time("a takedown", DOCUMENTS / 2, i -> index.apply(List.of(changes.takedown("d" + i))));
      time("a page of receipts", PAGE, i -> await(index.store().takedowns(0, idOf(i), PAGE)));
      time("a page of open takedowns", 10, _ -> await(index.store().openTakedowns(0, "", PAGE)));
      time("an erasure", 1, _ -> await(index.store().erase(index.all, 0)));
      System.out.printf(
          "%.0f bytes of disk a tombstone%n",
          index.meters.get("quillstone.index.disk.bytes").gauge().value() / count);
    }
  }

  /** A quarter are takedowns, long since erased. */
  private static Change old(int number) {
    boolean takedown = number % 4 == 0;
    var version = new Version(takedown, takedown ? 1 : 0, new Stamp(1, number, number));
    return new Change(new Key(0, idOf(number)), version, takedown ? RECEIPT : new byte[0]);
  }

  /** Ids come in no order. */
  private static String idOf(int number) {
    return "filing-" + Integer.toHexString(number * 0x9E3779B1);
  }

  private static void time(String name, int times, Step step) throws IOException {
    long start = System.nanoTime();
    for (int i = 0; i < times; i++) {
      step.run(i);
    }
    System.out.printf("%s: %.3f ms%n", name, (System.nanoTime() - start) / 1e6 / times);
  }
}
