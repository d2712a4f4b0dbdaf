package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RankingWarmUpTest {
  @Test
  void itsSearchesFindHits() {
    assertThat(RankingWarmUp.run()).isPositive();
  }
}
