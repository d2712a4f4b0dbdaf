package quillstone.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quillstone.bench.report.Overdue;

class StallsTest {
  private static final long MS = 1_000_000;

  @Test
  void aLateAnswerIsTheDriversIfItsOwnDelaysMadeItLate() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      var stalls = new Stalls(0);
      var stalled = new BitSet();
      int due = random.nextInt(100);
      int sent = due + random.nextInt(60);
      int answered = sent + random.nextInt(150, 400);
      for (int now = 5; now < answered; now += 5) {
        int length = random.nextInt(20) == 0 ? random.nextInt(5, 120) : 0;
        stalled.set(now, now + length);
        now += length;
        if (now < answered || random.nextBoolean()) {
          stalls.woke(now * MS);
        }
      }
      int others = answered - sent - stalled.get(sent, answered).cardinality();
      Overdue late = others <= 250 ? new Overdue(1, 0) : new Overdue(0, 1);

      assertThat(stalls.blame(due * MS, sent * MS, answered * MS))
          .as("seed " + seed)
          .isEqualTo(answered - due <= 250 ? Overdue.NONE : late);
    }
  }
}
