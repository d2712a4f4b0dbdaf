package quillstone.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchWarmUpTest {
  @Test
  void itsSearchesFindHits() {
    assertThat(SearchWarmUp.run()).isGreaterThan(1000);
  }
}
