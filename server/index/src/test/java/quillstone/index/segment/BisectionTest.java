package quillstone.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class BisectionTest {
  private static final int FROM = 3;

  @Test
  void aSearchInMemoryFindsEveryAnswerAndStaysWithinItsRange() {
    for (int to = FROM; to < 200; to++) {
      int end = to;
      IntUnaryOperator checked = at -> assertThat(at).isBetween(FROM, end - 1).actual();
      for (int answer = FROM; answer <= to; answer++) {
        int first = answer;
        assertThat(
                Bisection.firstInMemory(FROM, to, checked, at -> checked.applyAsInt(at) >= first))
            .isEqualTo(answer);
      }
    }
  }
}
