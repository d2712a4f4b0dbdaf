package quillstone.replication.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import org.junit.jupiter.api.Test;

class LoadPacerTest {
  private static final int BYTES = 4_000;

  private final LoadPacer pacer = new LoadPacer(0);
  private long now;

  @Test
  void aLoadSpeedsUpBesideQuickSearchesAndStartsAgainAfterARest() {
    pass(200, false);
    long first = pacer.nanosFor(BYTES, now);
    pass(3_000, true);
    assertThat(pacer.nanosFor(BYTES, now)).isLessThan(first / 10);

    pass(500, false);
    assertThat(pacer.nanosFor(BYTES, now)).isEqualTo(first);
  }

  private void pass(int millis, boolean loading) {
    for (int spent = 0; spent < millis; spent += 10) {
      now += 10 * MILLIS;
      pacer.noteSearch(false, now);
      if (loading) {
        var _ = pacer.nanosFor(BYTES, now);
        pacer.noteHeldBack();
      }
    }
  }
}
