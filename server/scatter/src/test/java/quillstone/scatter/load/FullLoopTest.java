package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.scatter.load.Clients.Call;

/**
 * One coordinator of the yardstick, whose host becomes slower by half while the leaves have room.
 * In simulated time.
 */
class FullLoopTest {
  private static final int SECONDS = 2;
  private static final int SEEDS = 4;

  /** About what its loop can then serve in a second, on these seeds' hosts. */
  private static final int CAPACITY = 3_000;

  @ParameterizedTest(name = "{0} times its capacity")
  @ValueSource(doubles = {1.15, 1.6, 3})
  void itServesAboutItsCapacityAndTheAdmittedAreComplete(double times) {
    List<Call> calls = offer((int) (times * CAPACITY));

    assertThat(times * count(calls, Call::good) / calls.size())
        .as("of its capacity")
        .isGreaterThan(0.8);
    assertThat(count(calls, call -> !call.shed && !call.good()) / count(calls, call -> !call.shed))
        .as("partial or late, of the admitted")
        .isLessThan(0.005);
  }

  @Test
  void itRefusesNothingWhileItsLoopHasRoom() {
    assertThat(offer(CAPACITY * 2 / 3)).isNotEmpty().allMatch(Call::good);
  }

  @Test
  void itsRefusalsAreCountedAsItsOwn() {
    var seen = new AtomicReference<ModelCluster>();
    var _ = Yardstick.withBusyLoops(1, 3 * CAPACITY, PeakFault.NONE, seen::set, 1, 1);

    assertThat(seen.get().count("refusals", "cause", "loop"))
        .isGreaterThan(3 * seen.get().count("refusals", "cause", "window"));
  }

  private static List<Call> offer(int rate) {
    return LongStream.rangeClosed(1, SEEDS)
        .mapToObj(
            seed ->
                Yardstick.withBusyLoops(
                    1,
                    rate,
                    PeakFault.NONE,
                    cluster -> cluster.busyLoops.values().forEach(loop -> loop.setSlowness(1.5)),
                    SECONDS,
                    seed))
        .flatMap(seen -> seen.calls().stream())
        .toList();
  }

  private static double count(List<Call> calls, Predicate<Call> wanted) {
    return (double) calls.stream().filter(wanted).count();
  }
}
