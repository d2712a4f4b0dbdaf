package quillstone.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.workload.StandardCorpus;

class TitleCheckTest {
  private final StandardCorpus corpus = new StandardCorpus(1);
  private final TitleCheck check = new TitleCheck(corpus);

  @Test
  void aTitleThatWasRightOnceVouchesForNoOther() {
    for (long number = 0; number < 1_000; number++) {
      String title = corpus.title(number, 1);
      assertThat(isRight(number, 1, title)).isTrue();

      for (int again = 0; again < 2; again++) {
        assertThat(isRight(number, 0, title)).isFalse();
        assertThat(isRight(number, 2, title)).isFalse();
        assertThat(isRight(number + (1 << 21), 1, title)).isFalse();
        assertThat(isRight(number, 1, title.substring(1))).isFalse();
        assertThat(isRight(number, 1, corpus.title(number, 0))).isFalse();
        assertThat(isRight(number, 1, title)).isTrue();
      }
    }
  }

  @Test
  void eachWrongHitIsFoundAtItsOwnPlace() {
    String title = corpus.title(7, 0);
    List<Hit> hits =
        List.of(
            hit(7, 0, title),
            hit(-1, 0, title),
            hit(7, -1, title),
            hit(7, 0, title),
            hit(7, 0, ""));

    assertThat(check.wrongAmong(hits).stream()).containsExactly(1, 2, 4);
  }

  private boolean isRight(long number, int revision, String title) {
    return check.wrongAmong(List.of(hit(number, revision, title))).isEmpty();
  }

  private static Hit hit(long number, int revision, String title) {
    return new Hit("d" + number, number, revision, 1, title, 0, 0, List.of());
  }
}
