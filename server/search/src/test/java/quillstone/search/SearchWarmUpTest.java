package quillstone.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SearchWarmUpTest {
  @Test
  void itsSearchesFindHits() {
    assertThat(SearchWarmUp.run(Duration.ofSeconds(2))).isGreaterThan(1000);
  }
}
