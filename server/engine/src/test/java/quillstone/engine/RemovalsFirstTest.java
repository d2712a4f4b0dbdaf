package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.document.Change;
import quillstone.model.document.Head;

/** What {@link quillstone.model.store.ShardStore#apply} promises of a store that is full. */
class RemovalsFirstTest {
  private static final long RECENT_BYTES = 256 << 10;

  @Test
  void putsWaitForRoomAndRemovalsDoNot(@TempDir Path folder) throws IOException {
    var changes = new Changes(4);
    var gate = new StallingGate();
    try (var index =
        new TestIndex(folder, changes.collection, TestIndex.settings(2, RECENT_BYTES), gate)) {
      index.apply(List.of(changes.put("sealed", "text"), changes.put("withdrawn", "text")));
      var blocked = gate.stall();
      try {
        var puts = index.store().apply(changes.puts(20_000, "far more than there is room for"));
        await(blocked);

        // Enough turns for the puts to have filled whatever room was left.
        List<Change> absent =
            IntStream.range(0, 50).mapToObj(i -> changes.delete("x" + i)).toList();
        absent.forEach(change -> index.apply(List.of(change)));
        List<Change> removals = List.of(changes.takedown("sealed"), changes.delete("withdrawn"));
        index.apply(removals);

        List<Head> heads = await(index.store().heads(removals.stream().map(Change::key).toList()));
        assertThat(heads).isEqualTo(removals.stream().map(Change::head).toList());
        assertThat(puts).isNotDone();
        gate.resume();
        await(puts);
      } finally {
        gate.resume();
      }
    }
  }
}
