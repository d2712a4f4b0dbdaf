package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  @Test
  void allSharesTogetherLeaveASixteenthOfTheHeap() {
    long heap = 2L << 30;

    long shared = Arrays.stream(HeapShare.values()).mapToLong(share -> share.of(heap)).sum();

    assertThat(shared).isLessThanOrEqualTo(heap - heap / 16);
  }
}
