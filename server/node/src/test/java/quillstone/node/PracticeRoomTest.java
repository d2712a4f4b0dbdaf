package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.io.BlockPool;
import quillstone.model.runtime.MemoryPlan;

class PracticeRoomTest {
  private static final long MB = 1 << 20;
  private static final long PLENTY = 1L << 40;

  @TempDir Path folder;

  @Test
  void noneBeginsInAContainerThatItWouldOverfill() {
    for (long limit : new long[] {832 * MB, 1024 * MB, 1280 * MB}) {
      assertThat(roomBeside(poolIn(limit)).sufficesToBegin()).as("in %d", limit).isFalse();
    }
    assertThat(roomBeside(poolIn(1536 * MB)).sufficesToBegin()).isTrue();
  }

  @Test
  void itGivesWayAsTheIndexTakesItsBudget() {
    var pool = new BlockPool(1024 * MB);
    try (var _ = pool.hold(500 * MB)) {
      assertThat(roomBeside(pool).sufficesToBegin()).isFalse();
      assertThat(roomBeside(pool).sufficesToGoOn()).isTrue();
      try (var _ = pool.hold(450 * MB)) {
        assertThat(roomBeside(pool).sufficesToGoOn()).isFalse();
      }
    }
  }

  @Test
  void itLeavesFilesForClientsToOpen() {
    assertThat(new PracticeRoom(PLENTY, PLENTY, 3_800, PLENTY, false).sufficesToBegin()).isTrue();
    assertThat(new PracticeRoom(PLENTY, PLENTY, 1_800, PLENTY, false).sufficesToBegin()).isFalse();
    assertThat(new PracticeRoom(PLENTY, PLENTY, 1_800, PLENTY, false).sufficesToGoOn()).isTrue();
    assertThat(new PracticeRoom(PLENTY, PLENTY, 800, PLENTY, false).sufficesToGoOn()).isFalse();
  }

  @Test
  void andThreadsForTheNodeToStart() {
    assertThat(new PracticeRoom(PLENTY, PLENTY, PLENTY, 900, false).sufficesToBegin()).isTrue();
    assertThat(new PracticeRoom(PLENTY, PLENTY, PLENTY, 400, false).sufficesToBegin()).isFalse();
    assertThat(new PracticeRoom(PLENTY, PLENTY, PLENTY, 400, false).sufficesToGoOn()).isTrue();
    assertThat(new PracticeRoom(PLENTY, PLENTY, PLENTY, 100, false).sufficesToGoOn()).isFalse();
  }

  private static BlockPool poolIn(long limitBytes) {
    return new BlockPool(new MemoryPlan(limitBytes, 512 * MB, false).indexBytes());
  }

  private PracticeRoom roomBeside(BlockPool pool) {
    long memoryBytes = PracticeRoom.measure(pool, folder).memoryBytes();
    return new PracticeRoom(memoryBytes, PLENTY, PLENTY, PLENTY, false);
  }
}
