package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPlanTest {
  private static final long MB = 1 << 20;
  private static final long GB = 1 << 30;
  private static final long PLENTY = 100 * GB;

  private final MemoryPlan plan = new MemoryPlan(16 * GB, 4 * GB, false);

  @Test
  void theIndexLeavesRoomForAHeapThatIsNotFullYet() {
    long budget = plan.indexBytes(GB, 2 * GB, PLENTY);

    assertThat(budget + plan.processBytes()).isEqualTo(16 * GB);
  }

  @Test
  void itYieldsIfTheRestOfTheProcessTakesMoreThanWasPlanned() {
    assertThat(plan.indexBytes(8 * GB, 16 * GB, PLENTY)).isEqualTo(15 * GB / 2);
  }

  @Test
  void itYieldsIfOtherProcessesFillTheMachine() {
    assertThat(plan.indexBytes(8 * GB, 12 * GB, 0)).isEqualTo(15 * GB / 2);
  }

  @Test
  void aContainerThatJustHoldsTheJvmGivesItHalfOfWhatIsInFactFree() {
    long limit = new MemoryPlan(0, GB, false).processBytes();
    var tight = new MemoryPlan(limit, GB, false);

    assertThat(tight.indexBytes(0, limit - 200 * MB, PLENTY)).isEqualTo(72 * MB);
    assertThat(tight.indexBytes(20 * MB, limit - 40 * MB, PLENTY)).isEqualTo(30 * MB);
    assertThat(tight.indexBytes(0, limit + MB, PLENTY)).isZero();
  }

  @Test
  void nodesWhoseHeapsTogetherExceedTheMachineStillGetSome() {
    assertThat(new MemoryPlan(GB, GB, true).indexBytes(0, GB, PLENTY)).isEqualTo(GB / 4);
  }
}
