package quillstone.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseWatchTest {
  @Test
  void bytesThatCameJustBeforeItsStartWereHeldUpByNoPause() {
    assertThat(new PauseWatch(0).heldUpSince(-1, 0)).isEqualTo(-1);
  }
}
