package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long TIMEOUT = 250 * MILLIS;

  private long now = -7_000 * MILLIS;
  private long queueNanos;
  private final ArrayDeque<Admission.Ticket> inFlight = new ArrayDeque<>();
  private final Admission admission =
      new Admission(() -> now, () -> queueNanos, new Outcomes(new SimpleMeterRegistry()));

  @Test
  void anIdleCoordinatorTakesABurstButNotAFlood() {
    assertThat(admittedOf(1_000, TIMEOUT)).isEqualTo(256);
    assertThat(admission.admitsSearch(0, TIMEOUT)).as("before it is parsed").isFalse();
  }

  @Test
  void aQueryWithMoreTimeMayJoinALongerQueue() {
    assertThat(admittedOf(1_000, TIMEOUT)).isEqualTo(256);

    assertThat(admittedOf(1, 20 * TIMEOUT)).isOne();
  }

  @Test
  void queriesWithMuchTimeLeaveRoomForOthers() {
    assertThat(admittedOf(1_000, 40 * TIMEOUT)).isEqualTo(1_000);

    assertThat(admittedOf(200, TIMEOUT)).isEqualTo(200);
  }

  @Test
  void queriesThatAreSlowWithoutQueueingAreNotRefused() {
    queueNanos = 20 * MILLIS;
    assertThat(refusedOfStream(1, 190, 5_000)).isZero();
  }

  @Test
  void theSameQueriesAreRefusedWhenTheyQueue() {
    queueNanos = 120 * MILLIS;
    assertThat(refusedOfStream(1, 190, 5_000)).isPositive();
  }

  @Test
  void aStallThatQueriesCanOutliveRefusesNoneAtAnyRate() {
    var _ = refusedOfStream(10, 10, 4_000);
    queueNanos = 200 * MILLIS;

    assertThat(refusedOfStream(10, 200, 200)).isZero();
    assertThat(refusedOfStream(10, 10, 1_000)).isZero();
  }

  @Test
  void theUnreadSearchesThatAStallLeavesAreServed() {
    for (long waited = 200 * MILLIS; waited >= 0; waited -= MILLIS, now += MILLIS) {
      assertThat(admission.admitsSearch(waited, TIMEOUT)).isTrue();
    }
  }

  @Test
  void unreadSearchesThatWaitLongerAndLongerAreRefused() {
    for (long waited = 0; waited < 80 * MILLIS; waited += MILLIS, now += MILLIS) {
      assertThat(admission.admitsSearch(waited, TIMEOUT)).isTrue();
    }
    now += 20 * MILLIS;
    assertThat(admission.admitsSearch(100 * MILLIS, TIMEOUT)).isFalse();
    assertThat(admission.admitsSearch(MILLIS, TIMEOUT)).isTrue();
  }

  @Test
  void inOverloadASearchThatHasWaitedGivesWayToFreshOnes() {
    overload();

    assertThat(admission.admitsSearch(40 * MILLIS, TIMEOUT)).isFalse();
    assertThat(admission.admitsSearch(MILLIS, TIMEOUT)).isTrue();
  }

  @Test
  void putsAreRationedOnlyWhileOverloadLasts() {
    assertThat(admittedOf(1_000, TIMEOUT)).isLessThan(1_000);
    now += 100 * MILLIS;
    assertThat(admittedPuts()).as("after one burst").isEqualTo(1_000);

    overload();
    assertThat(admittedPuts()).isBetween(1L, 16L);
    assertThat(admittedOf(21, TIMEOUT)).isEqualTo(21);
    assertThat(admittedPuts()).isEqualTo(2);

    now += 400 * MILLIS;
    assertThat(admittedPuts()).isEqualTo(1_000);
  }

  /** Ends with nothing in flight. */
  private void overload() {
    assertThat(refusedOfStream(10, 100, 500)).isPositive();
    inFlight.forEach(ticket -> ticket.release(now));
  }

  /** Offers so many queries each millisecond, for a while. Each takes the same time. */
  private long refusedOfStream(int perMilli, long takesMillis, long forMillis) {
    long refused = 0;
    for (long left = forMillis; left > 0; left--, now += MILLIS) {
      while (!inFlight.isEmpty()
          && now - inFlight.getFirst().arrivedNanos() >= takesMillis * MILLIS) {
        inFlight.removeFirst().release(now);
      }
      refused += perMilli - admittedOf(perMilli, TIMEOUT);
    }
    return refused;
  }

  private long admittedOf(int queries, long timeoutNanos) {
    return IntStream.range(0, queries)
        .mapToObj(_ -> admission.admit(now + timeoutNanos))
        .filter(Objects::nonNull)
        .filter(inFlight::add)
        .count();
  }

  private long admittedPuts() {
    return IntStream.range(0, 1_000).filter(_ -> admission.admitsPut()).count();
  }
}
