package quillstone.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quillstone.bench.workload.StandardCorpus;

class TitleCheckTest {
  @Test
  void aTitleThatWasRightOnceVouchesForNoOther() {
    var corpus = new StandardCorpus(1);
    var check = new TitleCheck(corpus);
    for (long number = 0; number < 1_000; number++) {
      String title = corpus.title(number, 1);
      assertThat(check.isRight(number, 1, title)).isTrue();

      for (int again = 0; again < 2; again++) {
        assertThat(check.isRight(number, 0, title)).isFalse();
        assertThat(check.isRight(number, 2, title)).isFalse();
        assertThat(check.isRight(number + (1 << 21), 1, title)).isFalse();
        assertThat(check.isRight(number, 1, title.substring(1))).isFalse();
        assertThat(check.isRight(number, 1, corpus.title(number, 0))).isFalse();
        assertThat(check.isRight(number, 1, title)).isTrue();
      }
    }
  }
}
