package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.model.runtime.HeapAccount.CROWDED_NANOS;

import org.junit.jupiter.api.Test;

class HeapAccountTest {
  private final HeapAccount account = new HeapAccount(1000);
  private final Allowance reads = new Allowance(80, account);

  @Test
  void aCrowdedHeapLetsInOnlyWhatIsSmall() {
    account.noteAlive(501, 0);

    assertThat(reads.tryTake(11, 0)).isFalse();
    assertThat(reads.tryTake(6, 0)).isTrue();
    assertThat(reads.tryTake(6, 6)).as("nor does a call grow by steps").isFalse();
    assertThat(reads.heldBytes()).isEqualTo(6);
  }

  @Test
  void theRoomReturnsOnceACollectionFindsLess() {
    account.noteAlive(900, 0);
    account.noteAlive(500, 1);

    assertThat(reads.tryTake(200, 0)).isTrue();
  }

  @Test
  void orOnceTheLatestIsOld() {
    account.noteAlive(900, 0);
    account.noteAlive(900, 1);

    account.expire(CROWDED_NANOS);
    assertThat(reads.tryTake(200, 0)).isFalse();
    account.expire(CROWDED_NANOS + 1);
    assertThat(reads.tryTake(200, 0)).isTrue();
  }
}
