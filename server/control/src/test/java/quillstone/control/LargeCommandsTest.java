package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.state.Command;
import quillstone.control.wire.Order;

/** {@link SoloLog} fails at an entry that would make a real leader step down. */
class LargeCommandsTest extends SoloCluster {
  @BeforeEach
  void create() {
    found(4, 12);
    serveAll(4);
  }

  @Test
  void oneBeyondTheLimitIsRefusedWithItsSize() {
    var change =
        new Operator(client(0))
            .configure(Map.of("a", "x".repeat(Order.MAX_SPLIT_COMMAND_BYTES)), List.of());
    world.runFor(SECOND);

    assertThatThrownBy(() -> change.getNow(null))
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("record at most");
  }

  @Test
  void thoseThatNoEntryHoldsGoInPiecesAndLetOthersPass() {
    var orders =
        Stream.of(9 << 20, 3 << 20, 1)
            .map(size -> new Command.Configure(Map.of("s" + size, "x".repeat(size)), List.of()))
            .map(command -> client(0).order(command, 5 * SECOND))
            .toList();
    var passed = orders.getLast().thenApply(_ -> !orders.getFirst().isDone());
    orders.forEach(world::await);

    assertThat(passed).isCompletedWithValue(true);
    for (int size : new int[] {9 << 20, 3 << 20, 1}) {
      assertThat(client(0).state().settings().get("s" + size)).hasSize(size);
    }
  }

  @Test
  void theLargestSharesItsEntryWithNoOther() {
    var orders =
        Stream.of(1, 100_000, 100_001, Order.MAX_COMMAND_BYTES - 32, 100_002)
            .map(size -> new Command.Configure(Map.of("s" + size, "x".repeat(size)), List.of()))
            .map(command -> client(0).order(command, 5 * SECOND))
            .toList();
    orders.forEach(world::await);

    assertThat(client(0).state().settings().keySet())
        .filteredOn(key -> key.matches("s\\d+"))
        .hasSize(5);
  }
}
