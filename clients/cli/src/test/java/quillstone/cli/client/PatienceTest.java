package quillstone.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PatienceTest {
  private long nowNanos;

  @Test
  void itsTimeCountsFromTheFirstFailure() throws Exception {
    var patience = new Patience(() -> nowNanos);

    nowNanos += 2 * Patience.LIMIT.toNanos();
    patience.pause("refused");
    nowNanos += Patience.LIMIT.toNanos();
    patience.pause("refused");

    nowNanos++;
    assertThatThrownBy(() -> patience.pause("refused")).hasMessageContaining("refused for 60 s");
  }
}
