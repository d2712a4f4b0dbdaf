package quillstone.records.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.document.Receipt;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.testkit.world.MemoryStore;
import quillstone.testkit.world.World;

class OpenTakedownsTest {
  @ParameterizedTest(name = "ids of {0} characters")
  @CsvSource({"36, 100", "480, 10"})
  void longIdsTakeNoMoreHeapThanUsualOnes(int idChars, int named) {
    var world = new World(1);
    MemoryStore store = world.machine("a").start().store();
    store.preload(ShardSet.of(0));
    for (int i = 100; i < 350; i++) {
      var version = new Version(true, 0, new Stamp(1, i, 0));
      store.preload(
          new Change(new Key(0, i + "x".repeat(idChars - 3)), version, "{}".getBytes(UTF_8)));
    }

    OpenTakedowns open = world.await(OpenTakedowns.list(store, 0, 1, 100, 100));

    assertThat(open.keys()).hasSize(named);
    assertThat(open.omitted()).isEqualTo(250 - named);
  }

  @ParameterizedTest(name = "with the heap of {0} names")
  @CsvSource({"10, 100, false", "5, 70, true"})
  void asReceiptsCloseItNamesMoreOfThoseThatItListedAndNoLaterOne(
      int share, int named, boolean cutShort) {
    var world = new World(1);
    MemoryStore store = world.machine("a").start().store();
    IntStream.range(0, 100).forEach(i -> store.preload(takedown(new Key(0, i + "-early"), 0)));
    OpenTakedowns open = world.await(OpenTakedowns.list(store, 0, 1, 10, share));
    IntStream.range(0, 900).forEach(i -> store.preload(takedown(new Key(0, i + "-late"), 0)));

    var closed = new ArrayList<Key>();
    for (int round = 0; round < 40; round++) {
      closed.addAll(open.keys());
      open.keys().forEach(key -> store.preload(takedown(key, Receipt.ERASED_VERSION)));
      open = world.await(open.stillOpen(store));
    }

    assertThat(closed)
        .hasSize(named)
        .doesNotHaveDuplicates()
        .allMatch(key -> key.id().endsWith("early"));
    assertThat(open.isCutShort()).isEqualTo(cutShort);
  }

  private static Change takedown(Key key, long external) {
    return new Change(key, new Version(true, external, new Stamp(1, 1, 0)), "{}".getBytes(UTF_8));
  }
}
