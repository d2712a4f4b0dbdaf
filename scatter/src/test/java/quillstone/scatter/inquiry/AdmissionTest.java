package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayDeque;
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

  @Test
  void queriesThatAreSlowWithoutQueueingAreNotRefused() {
    assertThat(refusedOfSteadyStream(20 * MILLIS)).isZero();
  }

  @Test
  void theSameQueriesAreRefusedWhenTheBulkOfTheirShardsIsSlow() {
    assertThat(refusedOfSteadyStream(120 * MILLIS)).isPositive();
  }

  /** After a second to settle, offers 1,000 queries a second for four more. Each takes 140 ms. */
  private int refusedOfSteadyStream(long bulkNanos) {
    var inFlight = new ArrayDeque<Admission.Ticket>();
    int refused = 0;
    for (long now = 0; now < 5_000 * MILLIS; now += MILLIS) {
      while (!inFlight.isEmpty() && now - inFlight.getFirst().arrivedNanos() >= 140 * MILLIS) {
        inFlight.removeFirst().release(now);
      }
      admission.observe(bulkNanos, now);
      Admission.Ticket ticket = admission.admit(now, now + 250 * MILLIS, now);
      if (ticket != null) {
        inFlight.add(ticket);
      } else if (now >= 1_000 * MILLIS) {
        refused++;
      }
    }
    return refused;
  }

  private long admittedOf(int queries, long nowNanos) {
    return IntStream.range(0, queries)
        .mapToObj(_ -> admission.admit(nowNanos, nowNanos + 250 * MILLIS, nowNanos))
        .filter(Objects::nonNull)
        .count();
  }
}
