package quillstone.records.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Requester;

class JobStartTest {
  private final AtomicLong nanos = new AtomicLong();
  private final JobStart start = new JobStart(Requester.INSIDE, SECONDS.toNanos(9), nanos::get);

  @Test
  void theNodesOwnWorkIsNoSilenceButItsPauseIs() {
    while (nanos.addAndGet(JobMandate.TICK_NANOS) < SECONDS.toNanos(600)) {
      start.tick();
    }
    assertThat(start.stillWaits(0).join()).isTrue();

    nanos.addAndGet(SECONDS.toNanos(9));
    assertThatThrownBy(start.stillWaits(0)::join).hasMessageContaining("may have given up");
  }
}
