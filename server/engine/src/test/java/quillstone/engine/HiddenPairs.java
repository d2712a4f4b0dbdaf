package quillstone.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.store.Snapshot;

/**
 * Segments whose commonest words are their own, and make few pairs. Those of their merge are the
 * words that they share, which make many. {@link SmallHeapTest} runs the merge as a program.
 */
final class HiddenPairs {
  private static final int SEGMENTS = 8;
  private static final int DOCUMENTS = 256;
  private static final int WORDS = 127;
  private static final int TIMES = 32;

  private HiddenPairs() {}

  static void write(Path folder) throws IOException {
    var changes = new Changes(1);
    var random = new Random(1);
    try (var index = new TestIndex(folder, changes.collection, TestIndex.ROOMY)) {
      // No merge runs on a disk that is at its reserve.
      index.space = new Space(index.space.reserveBytes(), index.space.totalBytes());
      for (int segment = 0; segment < SEGMENTS; segment++) {
        String own = ownWords(segment);
        String prefix = segment + "-";
        index.apply(
            IntStream.range(0, DOCUMENTS)
                .mapToObj(doc -> changes.put(prefix + doc, own + sharedWords(random)))
                .toList());
        index.checkpoint();
      }
    }
  }

  /** Takes a folder that was written, and merges it. */
  public static void main(String[] args) throws IOException {
    var settings = IndexSettings.forMachine(1, Runtime.getRuntime().maxMemory());
    try (var index =
        new TestIndex(Path.of(args[0]), new Changes(1).collection, settings, DiskGate.OPEN)) {
      await(index.node.tidy());
      try (Snapshot last = index.node.store().pin()) {
        assertThat(last.views()).anyMatch(view -> view.liveCount() == SEGMENTS * DOCUMENTS);
      }
    }
  }

  private static String ownWords(int segment) {
    return IntStream.range(0, WORDS)
        .mapToObj(word -> (segment + "w" + word + " ").repeat(TIMES * 5 / 4))
        .collect(joining());
  }

  private static String sharedWords(Random random) {
    return random.ints(WORDS * TIMES, 0, WORDS).mapToObj(Integer::toString).collect(joining(" "));
  }
}
