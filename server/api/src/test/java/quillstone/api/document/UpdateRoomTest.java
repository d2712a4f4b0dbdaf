package quillstone.api.document;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UpdateRoomTest {
  private static final int MB = 1 << 20;

  private final UpdateRoom room = new UpdateRoom(2 * MB);
  private final UpdateRoom.Lease first = room.new Lease();
  private final UpdateRoom.Lease second = room.new Lease();

  @Test
  void largeMergesTakeTurnsAndSmallOnesPassThem() {
    assertThat(first.tryHold(100 * MB)).isTrue();
    assertThat(second.tryHold(MB)).isFalse();
    assertThat(second.tryHold(1000)).isTrue();
    first.endMerging();
    second.await(100 * MB, 0);
    assertThat(first.tryHold(MB)).isFalse();
    assertThat(second.tryHold(100 * MB)).isTrue();
    second.close();
    assertThat(first.tryHold(MB)).isTrue();
  }

  @Test
  void answersShareTheirRoomAndGiveItBack() {
    assertThat(first.tryShow(MB)).isTrue();
    assertThat(first.tryShow(MB)).isTrue();
    assertThat(second.tryShow(MB)).isFalse();
    assertThat(second.tryShow(1000)).isTrue();
    first.close();
    assertThat(second.tryShow(MB)).isTrue();
  }
}
