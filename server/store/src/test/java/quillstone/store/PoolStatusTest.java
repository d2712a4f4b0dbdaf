package quillstone.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PoolStatusTest {
  @Test
  void putsStopBeforeSegmentsPinTheWholeBudget() {
    assertThat(PoolStatus.allowedBytes(64 << 20)).isLessThan(64 << 20);
  }

  @Test
  void howeverSmallThatIs() {
    assertThat(PoolStatus.allowedBytes(26 << 20)).isLessThan(26 << 20);
  }
}
