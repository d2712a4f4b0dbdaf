package quillstone.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quillstone.model.document.Change;
import quillstone.model.runtime.DiskGate;
import quillstone.store.Snapshot;

/** The program that {@link SmallHeapTest} runs: it loads documents of one shape into an index. */
final class SmallHeapLoad {
  /** Each takes more than the heap in buffers, if nothing lets go of them. */
  enum Shape {
    NUMBERS(400, doc -> words(doc * 5000, 5000, "")),
    LONG_TERMS(1200, doc -> words(doc * 160, 160, "x".repeat(240))),
    TINY(150_000, doc -> words(doc, 1, "")),
    LONG_AND_ALIKE(40, _ -> words(0, 50_000, "")),
    ONE_WORD(48, _ -> "a ".repeat(500_000));

    final int documents;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final IntFunction<String> body;

    Shape(int documents, IntFunction<String> body) {
      this.documents = documents;
      this.body = body;
    }

    private static String words(int first, int count, String ending) {
      return IntStream.range(first, first + count).mapToObj(n -> n + ending).collect(joining(" "));
    }
  }

  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_CHANGES = 1000;

  private SmallHeapLoad() {}

  /** Takes a folder, a shape, and whether readers come that finish only when they are recalled. */
  public static void main(String[] args) throws IOException {
    Shape shape = Shape.valueOf(args[1]);
    var changes = new Changes(8);
    var settings = IndexSettings.forMachine(6, Runtime.getRuntime().maxMemory());
    Queue<Snapshot> pinned = new ConcurrentLinkedQueue<>();
    try (var index = new TestIndex(Path.of(args[0]), changes.collection, settings, DiskGate.OPEN);
        var readers = Executors.newSingleThreadScheduledExecutor()) {
      if (Boolean.parseBoolean(args[2])) {
        var _ =
            readers.scheduleWithFixedDelay(() -> read(index, pinned), 0, 50, TimeUnit.MILLISECONDS);
      }
      load(index, changes, shape);
      index.checkpoint();
      await(index.node.tidy());
      try (Snapshot last = index.node.store().pin()) {
        assertThat(last.views().stream().mapToInt(view -> view.liveCount()).sum())
            .isEqualTo(shape.documents);
      }
    }
  }

  private static void read(TestIndex index, Queue<Snapshot> pinned) {
    pinned.add(index.node.store().pin());
    for (var each = pinned.iterator(); each.hasNext(); ) {
      Snapshot snapshot = each.next();
      if (snapshot.isRecalled()) {
        each.remove();
        snapshot.close();
      }
    }
  }

  /** It keeps two batches under way, as a coordinator's window would. */
  private static void load(TestIndex index, Changes changes, Shape shape) {
    CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    for (int doc = 0; doc < shape.documents; ) {
      var batch = new ArrayList<Change>();
      for (int bytes = 0;
          doc < shape.documents && bytes < BATCH_BYTES && batch.size() < BATCH_CHANGES;
          doc++) {
        batch.add(changes.put("d" + doc, shape.body.apply(doc)));
        bytes += batch.getLast().body().length;
      }
      CompletableFuture<Void> next = index.store().applyInBulk(batch);
      await(last);
      last = next;
    }
    await(last);
  }
}
