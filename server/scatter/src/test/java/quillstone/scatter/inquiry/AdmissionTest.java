package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.runtime.Loop;
import quillstone.testkit.world.World;

class AdmissionTest {
  private static final long TIMEOUT = 250 * MILLIS;

  private final World world = new World(1);
  private final Loop loop = world.machine("coordinator").start().loop();
  private long queueNanos;
  private long replies;
  private final Admission admission =
      new Admission(
          loop,
          () -> queueNanos,
          this::replies,
          new LateRisk(loop),
          new Outcomes(new SimpleMeterRegistry()));

  /** How long each query waited to start. */
  private final List<Long> waits = new ArrayList<>();

  private int refused;

  /** From the world's time to how long a query that starts then takes. */
  private LongUnaryOperator takes = _ -> 10 * MILLIS;

  @Test
  void anIdleCoordinatorServesABurstButNotAFlood() {
    offer(256, TIMEOUT);
    world.runFor(TIMEOUT);
    assertThat(waits).hasSize(256).allMatch(wait -> wait < 50 * MILLIS);

    offer(1_000, TIMEOUT);
    assertThat(refused).isBetween(1_000 - 256 - 64, 1_000 - 256);
    assertThat(admission.admitsSearch(0, TIMEOUT)).as("before it is parsed").isFalse();
  }

  @Test
  void aQueryThatCannotStartInTimeIsRefusedRatherThanLeftPartial() {
    takes = _ -> 200 * MILLIS;
    offer(100, TIMEOUT);
    world.runFor(TIMEOUT / 2 + MILLIS);

    assertThat(waits).hasSize(64);
    assertThat(refused).isEqualTo(36);
  }

  @Test
  void onlyAQueueThatWasJustSeenMakesALateQueryOverload() {
    takes = _ -> TIMEOUT;
    for (long queueMillis : new long[] {0, 120, 0}) {
      queueNanos = queueMillis * MILLIS;
      offer(1, TIMEOUT);
      world.runFor(TIMEOUT + MILLIS);

      assertThat(admission.isOverloaded()).isEqualTo(queueMillis > 0);
      world.runFor(4 * TIMEOUT);
    }
    assertThat(refused).isZero();
  }

  @Test
  void soDoesADataNodesRefusalOfAnother() {
    admission.submit(
        loop.nanos() + TIMEOUT, loop, ticket -> ticket.noteShed(loop.nanos()), _ -> {});
    world.runFor(TIMEOUT);
    assertThat(admission.isOverloaded()).isTrue();

    world.runFor(4 * TIMEOUT);
    assertThat(admission.isOverloaded()).isFalse();
  }

  @Test
  void aQueryWhoseOwnTimeIsUpShowsNoOverload() {
    offer(1, -MILLIS);
    world.runFor(MILLIS);

    assertThat(refused).isZero();
    assertThat(admission.isOverloaded()).isFalse();
  }

  @Test
  void aQueryWithMoreTimeMayJoinALongerQueue() {
    takes = _ -> 200 * MILLIS;
    offer(1_000, TIMEOUT);
    refused = 0;
    offer(1, 20 * TIMEOUT);
    assertThat(refused).isZero();
    offer(1, TIMEOUT);
    assertThat(refused).isOne();
  }

  @Test
  void queriesWithMuchTimeLeaveRoomForOthers() {
    takes = _ -> 5_000 * MILLIS;
    offer(256, 40 * TIMEOUT);
    offer(20, TIMEOUT);
    world.runFor(TIMEOUT / 2);

    assertThat(waits).hasSize(276);
  }

  @Test
  void queriesThatAreSlowWithoutQueueingAreNotRefused() {
    queueNanos = 10 * MILLIS;
    takes = _ -> 190 * MILLIS;
    stream(1, 3_000);
    refused = 0;
    stream(1, 4_000);

    assertThat(refused).isZero();
  }

  @Test
  void aShortQueueRefusesNoSlowQueriesAfterTheFirstSecond() {
    queueNanos = 20 * MILLIS;
    takes = _ -> 140 * MILLIS;
    stream(1, 1_000);
    refused = 0;
    stream(1, 4_000);

    assertThat(refused).isZero();
  }

  @Test
  void aQueueThatLeavesSearchesTheirTimeRefusesNoneOfTheUsualRate() {
    takes = _ -> 60 * MILLIS;
    stream(3, 3_000);
    refused = 0;
    queueNanos = 55 * MILLIS;
    takes = _ -> 125 * MILLIS;
    stream(3, 1_000);

    assertThat(refused).isZero();
  }

  @Test
  void slowQueriesThatWereOvertakenStopNobody() {
    takes = _ -> 10 * MILLIS;
    stream(1, 2_000);
    takes = _ -> TIMEOUT;
    offer(100, TIMEOUT);
    world.runFor(MILLIS);
    takes = _ -> MILLIS;
    stream(1, 149);
    offer(100, TIMEOUT);
    world.runFor(TIMEOUT);

    assertThat(refused).isZero();
  }

  @Test
  void inLastingOverloadASearchThatHasWaitedGivesWayToFreshOnes() {
    assertThat(admission.admitsSearch(40 * MILLIS, TIMEOUT)).isTrue();
    for (int i = 0; i < 1_000; i++) {
      var _ = admission.admitsSearch(90 * MILLIS, TIMEOUT);
      world.runFor(MILLIS);
    }

    assertThat(admission.admitsSearch(40 * MILLIS, TIMEOUT)).isFalse();
    assertThat(admission.admitsSearch(MILLIS, TIMEOUT)).isTrue();
    for (int stall = 0; stall < 15; stall++) {
      world.runFor(40 * MILLIS);
      for (long waited = 40; waited > -40; waited--) {
        var _ = admission.admitsSearch(Math.max(0, waited) * MILLIS, TIMEOUT);
        world.runFor(waited > 0 ? MILLIS / 20 : MILLIS);
      }
    }
    assertThat(admission.admitsSearch(40 * MILLIS, TIMEOUT))
        .as("the refusals that stalls then cause do not keep it going")
        .isTrue();
  }

  @Test
  void theSameQueriesAreRefusedWhenTheyQueue() {
    queueNanos = 120 * MILLIS;
    takes = _ -> 190 * MILLIS;
    stream(1, 3_000);
    refused = 0;
    stream(1, 4_000);

    assertThat(refused).isPositive();
  }

  @Test
  void aQueueThatIsSeldomReportedIsKeptShortToo() {
    long[] freeNanos = {0};
    takes = now -> (freeNanos[0] = Math.max(freeNanos[0], now) + MILLIS / 2) - now + 20 * MILLIS;
    stream(1, 2_000);
    for (int millis = 0; millis < 3_000; millis++) {
      queueNanos = millis % 50 == 0 ? freeNanos[0] - world.nanos() : 0;
      stream(6, 1);
      if (millis == 2_000) {
        waits.clear();
      }
    }

    assertThat(waits).as("of the 2,000 that it can serve").hasSizeGreaterThan(1_900);
    assertThat(freeNanos[0] - world.nanos()).isLessThan(80 * MILLIS);
  }

  @Test
  void whereTimesVaryWidelyTheQueueIsKeptShortEnoughForNearlyAll() {
    long timeoutNanos = 175 * MILLIS;
    long[] freeNanos = {0};
    var times = new ArrayList<Long>();
    takes =
        now -> {
          freeNanos[0] = Math.max(freeNanos[0], now) + MILLIS / 2;
          times.add(
              (long)
                  ((double) (freeNanos[0] - now)
                      * StrictMath.exp(world.random().nextGaussian() / 2)));
          return times.getLast();
        };
    for (int millis = 0; millis < 6_000; millis++) {
      queueNanos = freeNanos[0] - world.nanos();
      offer(6, timeoutNanos);
      world.runFor(MILLIS);
      if (millis == 2_000) {
        times.clear();
      }
    }

    assertThat(times.size()).as("of the 8,000 that it can serve").isGreaterThan(7_800);
    assertThat(times.stream().filter(nanos -> nanos >= timeoutNanos).count()).isLessThan(120);
  }

  @Test
  void anOverloadOfQueriesWithMuchTimeWaitsHereAndNotAtTheLeaves() {
    long[] freeNanos = {0};
    takes = now -> (freeNanos[0] = Math.max(freeNanos[0], now) + MILLIS / 2) - now;
    for (int millis = 0; millis < 8_000; millis++) {
      queueNanos = freeNanos[0] - world.nanos();
      offer(3, 40 * TIMEOUT);
      world.runFor(MILLIS);
    }

    assertThat(waits).as("of the 16,000 that it can serve").hasSizeGreaterThan(15_500);
    assertThat(queueNanos).isLessThan(125 * MILLIS);
  }

  @Test
  void aStallThatQueriesCanOutliveRefusesNoneAtAHighRate() {
    stream(10, 4_000);
    long endNanos = world.nanos() + 200 * MILLIS;
    takes = now -> Math.max(0, endNanos - now) + 10 * MILLIS;
    queueNanos = 200 * MILLIS;
    stream(10, 220);
    queueNanos = 0;
    stream(10, 1_000);

    assertThat(refused).isZero();
  }

  @Test
  void theUnreadSearchesThatAStallLeavesAreServed() {
    for (long waited = 220 * MILLIS; waited >= 0; waited -= MILLIS) {
      assertThat(admission.admitsSearch(waited, TIMEOUT)).isTrue();
      world.runFor(MILLIS);
    }
  }

  @Test
  void aQueueOfUnreadSearchesThatStandsIsShedUntilItIsGone() {
    for (int i = 0; i < 200; i++) {
      assertThat(admission.admitsSearch(90 * MILLIS, TIMEOUT)).isTrue();
      world.runFor(MILLIS);
    }
    for (int i = 0; i < 20; i++) {
      var _ = admission.admitsSearch(90 * MILLIS, TIMEOUT);
      world.runFor(MILLIS);
    }

    assertThat(admission.admitsSearch(90 * MILLIS, TIMEOUT)).isFalse();
    assertThat(admission.admitsSearch(90 * MILLIS, 10 * TIMEOUT)).as("with more time").isTrue();
    assertThat(admission.admitsSearch(MILLIS, TIMEOUT)).isTrue();
    world.runFor(1_000 * MILLIS);
    assertThat(admission.admitsSearch(MILLIS, TIMEOUT)).isTrue();
    assertThat(admission.admitsSearch(200 * MILLIS, TIMEOUT)).isTrue();
  }

  @Test
  void putsAreRationedOnlyWhileOverloadLasts() {
    offer(1_000, TIMEOUT);
    world.runFor(200 * MILLIS);
    assertThat(admittedPuts()).as("after one burst").isEqualTo(1_000);

    queueNanos = 120 * MILLIS;
    takes = _ -> 100 * MILLIS;
    stream(10, 1_000);
    assertThat(admittedPuts()).isBetween(1L, 16L);
    waits.clear();
    takes = _ -> MILLIS;
    stream(1, 200);
    assertThat(admittedPuts()).isBetween(1L, waits.size() / 10L + 1);

    world.runFor(500 * MILLIS);
    assertThat(admittedPuts()).isEqualTo(1_000);
  }

  private void stream(int perMilli, int millis) {
    for (int i = 0; i < millis; i++) {
      offer(perMilli, TIMEOUT);
      world.runFor(MILLIS);
    }
  }

  private void offer(int queries, long timeoutNanos) {
    for (int i = 0; i < queries; i++) {
      admission.submit(loop.nanos() + timeoutNanos, loop, this::start, _ -> refused++);
    }
  }

  private void start(Admission.Ticket ticket) {
    waits.add(loop.nanos() - ticket.arrivedNanos());
    long nanos = Math.min(takes.applyAsLong(world.nanos()), ticket.deadlineNanos() - loop.nanos());
    loop.schedule(
        nanos,
        () -> {
          replies++;
          ticket.release();
        });
  }

  /** The shards are heard when a query ends, and while they tell of a queue. */
  private long replies() {
    return queueNanos > 0 ? ++replies : replies;
  }

  private long admittedPuts() {
    return IntStream.range(0, 1_000).filter(_ -> admission.admitsPut()).count();
  }
}
