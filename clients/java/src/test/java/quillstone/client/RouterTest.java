package quillstone.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouterTest {
  private final Router router = new Router(3, true, new SplittableRandom(1));

  @Test
  void aSilentCoordinatorIsAvoidedUntilItAnswers() {
    router.sent(0, 0);
    for (int i = 0; i < 10; i++) {
      router.sent(1, Router.MAX_DELAY_NANOS);
      router.sent(2, Router.MAX_DELAY_NANOS);
    }
    assertThat(picks(Router.MAX_DELAY_NANOS)).as("though it is the least busy").doesNotContain(0);

    router.answered(0, 0, Router.MAX_DELAY_NANOS);

    assertThat(picks(Router.MAX_DELAY_NANOS)).contains(0);
  }

  @Test
  void aCoordinatorHasStalledOnlyOnceItIsSilentOverSeveralCalls() {
    long silenceNanos = router.hedgeDelayNanos() / 2;
    IntStream.range(1, Router.CALLS_TO_SHOW_A_STALL).forEach(_ -> router.sent(0, 0));
    assertThat(router.untilStalledNanos(0, silenceNanos)).isEqualTo(Long.MAX_VALUE);

    router.sent(0, 0);
    router.sent(0, 0);
    assertThat(router.untilStalledNanos(0, silenceNanos)).isZero();

    router.answered(0, 0, silenceNanos);
    assertThat(router.untilStalledNanos(0, silenceNanos)).isEqualTo(silenceNanos);
  }

  @Test
  void aGapIsSilenceOnlyOnceAnswersAreOverdue() {
    long medianNanos = 80_000_000;
    IntStream.range(0, 200).forEach(read -> router.readTook(read % 3, medianNanos));
    for (int i = 0; i <= Router.CALLS_TO_SHOW_A_STALL; i++) {
      router.sent(0, 0);
      router.sent(1, -medianNanos);
    }
    router.answered(0, 0, 0);
    router.answered(1, -medianNanos, 0);

    long gapNanos = router.hedgeDelayNanos() / 2;
    assertThat(router.untilSilentNanos(0, gapNanos)).as("young calls").isPositive();
    assertThat(router.untilSilentNanos(1, gapNanos)).as("calls due as the gap began").isZero();
  }

  @Test
  void aCoordinatorThatAnswersOnlyProbesStaysSilent() {
    long silent = Router.MAX_DELAY_NANOS;
    router.sent(0, 0);
    assertThat(router.startProbe(0, silent)).isTrue();
    router.sent(0, silent);

    router.heardFrom(0, silent);

    assertThat(router.untilStoppedNanos(0, 100 * silent)).isPositive();
    assertThat(picks(silent)).doesNotContain(0);
  }

  @Test
  void aFailedCoordinatorIsTriedAgainLater() {
    router.sent(0, 0);
    router.failed(0, 0, 0);

    assertThat(picks(Router.SHUN_NANOS - 1)).doesNotContain(0);
    assertThat(picks(Router.SHUN_NANOS)).contains(0);
  }

  @Test
  void hedgesOfSlowReadsStayWithinTwoPercent() {
    for (int call = 0; call < 100_000; call++) {
      router.pickHedge(tried(router.pick(new BitSet(), 0)), 0);
    }

    assertThat(router.hedges()).isBetween(2000L, 2000L + HedgeBudget.ALLOWANCE);
  }

  @Test
  void slowReadsLeaveABudgetForThoseStrandedAtASilentCoordinator() {
    for (int call = 0; call < 10_000; call++) {
      router.pickHedge(tried(router.pick(new BitSet(), 0)), 0);
    }
    router.sent(0, 0);

    int[] targets =
        IntStream.range(0, 1000)
            .map(_ -> router.pickHedge(tried(0), Router.MAX_DELAY_NANOS))
            .filter(target -> target != Router.NONE)
            .toArray();

    assertThat(targets).containsOnly(1, 2).hasSizeBetween(500, 500 + HedgeBudget.ALLOWANCE);
  }

  @Test
  void aSlowReadIsHedgedOnlyWhileAnotherCoordinatorIsQuicker() {
    IntStream.range(0, 30).forEach(read -> router.readTook(read % 3, Router.MAX_DELAY_NANOS));
    assertThat(router.pickHedge(tried(0), 0)).isEqualTo(Router.NONE);

    router.sent(0, 0);
    assertThat(router.pickHedge(tried(0), Router.MAX_DELAY_NANOS)).as("stranded").isIn(1, 2);
    router.answered(0, 0, 0);

    IntStream.range(0, 30).forEach(read -> router.readTook(1 + read % 2, 1_000_000));
    assertThat(router.pickHedge(tried(0), 0)).isIn(1, 2);
  }

  @Test
  void nothingIsHedgedWhenAllAreSilent() {
    IntStream.range(0, 3).forEach(coordinator -> router.sent(coordinator, 0));

    assertThat(router.pickHedge(tried(0), Router.MAX_DELAY_NANOS)).isEqualTo(Router.NONE);
    assertThat(router.pick(new BitSet(), Router.MAX_DELAY_NANOS)).isNotEqualTo(Router.NONE);
  }

  @Test
  void whenAllAreSilentTheOneLastHeardFromIsPickedThoughItIsTheBusiest() {
    IntStream.of(0, 2, 1, 1, 1).forEach(coordinator -> router.sent(coordinator, 0));
    router.answered(1, 0, 0);

    assertThat(picks(Router.MAX_DELAY_NANOS)).containsOnly(1);
  }

  @Test
  void aCoordinatorIsStoppedOnlyWhileItLeavesAProbeUnanswered() {
    router.sent(0, 0);
    long silent = Router.MAX_DELAY_NANOS;
    assertThat(router.startProbe(0, 0)).as("it is not silent yet").isFalse();
    assertThat(router.untilStoppedNanos(0, 100 * silent)).isPositive();

    assertThat(router.startProbe(0, silent)).isTrue();
    assertThat(router.startProbe(0, silent)).as("one probe serves all calls").isFalse();
    assertThat(router.untilStoppedNanos(0, silent + Router.PROBE_NANOS - 1)).isPositive();
    assertThat(router.untilStoppedNanos(0, silent + Router.PROBE_NANOS)).isZero();

    router.answered(0, 0, 100 * silent);
    assertThat(router.untilStoppedNanos(0, 100 * silent)).isPositive();
  }

  @Test
  void oneSickCoordinatorDoesNotPutOffHedging() {
    for (int read = 0; read < 3000; read++) {
      router.readTook(read % 3, read % 3 == 0 ? 1_000_000_000 : 2_000_000);
    }

    assertThat(router.hedgeDelayNanos()).isEqualTo(Router.MIN_DELAY_NANOS);
  }

  private int[] picks(long nowNanos) {
    return IntStream.range(0, 100).map(_ -> router.pick(new BitSet(), nowNanos)).toArray();
  }

  private static BitSet tried(int coordinator) {
    return BitSet.valueOf(new long[] {1L << coordinator});
  }
}
