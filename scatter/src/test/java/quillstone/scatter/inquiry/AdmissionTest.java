package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Admission admission = new Admission(0);

  @Test
  void anIdleCoordinatorTakesABurstButNotAFlood() {
    assertThat(admittedOf(1_000, 0)).isEqualTo(256);
  }

  @Test
  void aStandingQueueStopsNewQueries() {
    assertThat(admittedOf(100, 0)).isEqualTo(100);

    assertThat(admittedOf(100, 150 * MILLIS)).isZero();
  }

  @Test
  void slowQueriesThatWereOvertakenStopNobody() {
    assertThat(admittedOf(100, 0)).isEqualTo(100);
    admission.admit(MILLIS, 251 * MILLIS, MILLIS).release(2 * MILLIS);

    assertThat(admittedOf(100, 150 * MILLIS)).isEqualTo(100);
  }

  @Test
  void aQueryWithMoreTimeMayJoinALongerQueue() {
    assertThat(admittedOf(100, 0)).isEqualTo(100);

    assertThat(admission.admit(150 * MILLIS, 5_000 * MILLIS, 150 * MILLIS)).isNotNull();
  }

  private long admittedOf(int queries, long nowNanos) {
    return IntStream.range(0, queries)
        .mapToObj(_ -> admission.admit(nowNanos, nowNanos + 250 * MILLIS, nowNanos))
        .filter(Objects::nonNull)
        .count();
  }
}
