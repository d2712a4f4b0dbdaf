package quillstone.records.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import quillstone.model.document.Requester;

class JobMandateTest {
  private boolean hungUp;
  private boolean revoked;
  private long nanos;
  private final JobMandate mandate =
      new JobMandate(Requester.INSIDE.unless(_ -> hungUp), () -> revoked, () -> nanos);

  @Test
  void aJobWhoseClientHasGoneMakesNoFirstWrite() {
    hungUp = true;
    assertEnds("may have given up");
  }

  @Test
  void aJobOutlivesItsClientUntilItsNodePauses() {
    assertThat(mayWrite()).isTrue();
    hungUp = true;
    for (int i = 0; i < 100; i++) {
      nanos += SECONDS.toNanos(8);
      assertThat(mayWrite()).isTrue();
    }

    nanos += SECONDS.toNanos(9);
    assertEnds("may have given up");
  }

  @Test
  void onlyALongPauseEndsAJobWhoseClientSeemsToWait() {
    nanos += SECONDS.toNanos(19);
    assertThat(mayWrite()).isTrue();

    nanos += SECONDS.toNanos(20);
    assertEnds("stood still for 20 s");
  }

  @Test
  void aJobEndsWithItsKey() {
    assertThat(mayWrite()).isTrue();
    revoked = true;
    assertEnds("revoked");
  }

  private boolean mayWrite() {
    return mandate.stillWaits(0).join();
  }

  private void assertEnds(String why) {
    assertThat(mayWrite()).isFalse();
    assertThatThrownBy(mandate::require).hasMessageContaining(why);
  }
}
