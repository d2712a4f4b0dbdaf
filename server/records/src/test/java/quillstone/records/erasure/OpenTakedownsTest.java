package quillstone.records.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    OpenTakedowns open = world.await(OpenTakedowns.list(store, 0, 1, 100));

    assertThat(open.keys()).hasSize(named);
    assertThat(open.omitted()).isEqualTo(250 - named);
  }
}
