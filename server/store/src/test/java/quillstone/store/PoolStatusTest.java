package quillstone.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quillstone.testkit.KnownBug;

class PoolStatusTest {
  @Test
  void putsStopBeforeSegmentsPinTheWholeBudget() {
    assertThat(PoolStatus.allowedBytes(64 << 20)).isLessThan(64 << 20);
  }

  @Test
  @KnownBug("pinned-memory-exceeds-a-small-budget")
  void howeverSmallThatIs() {
    assertThat(PoolStatus.allowedBytes(26 << 20)).isLessThan(26 << 20);
  }
}
