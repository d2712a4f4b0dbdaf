package quillstone.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CapacityTest {
  private static final Capacity EIGHT_CORES = new Capacity(8, 10_000);
  private static final Job WAITER = job(4, 0.25, 1000);

  @Test
  void jobsThatOnlyWaitLeaveTheirCoresToOthers() {
    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(8, WAITER, 60, 0.25))).isTrue();
  }

  @Test
  void aJobThatIsBusyOrStartingOrUsuallyBusyKeepsOthersOut() {
    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(2, WAITER, 60, 3))).isFalse();
    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(2, WAITER, 1, 0))).isFalse();
    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(2, job(4, 3, 1000), 60, 0))).isFalse();
  }

  @Test
  void coresThatTheHostTakesAreNoRoom() {
    List<String> stat =
        List.of(
            "cpu  900 0 90 900 9 3 30 300 0 0",
            "cpu1 300 0 30 300 3 1 10 100 0 0",
            "cpu10 600 0 60 600 6 2 20 200 0 0",
            "intr 5 0");
    assertThat(StolenCores.ticksIn(stat, List.of(0, 1))).isEqualTo(111);

    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(1, WAITER, 60, 3))).isTrue();
    assertThat(EIGHT_CORES.less(1.5).hasRoomFor(WAITER, running(1, WAITER, 60, 3))).isFalse();
  }

  @Test
  void theJobsFitInMemory() {
    assertThat(EIGHT_CORES.hasRoomFor(WAITER, running(10, WAITER, 60, 0))).isFalse();
  }

  @Test
  void twoCoresRunOneJobAtATimeHoweverLargeItIs() {
    var small = new Capacity(2, 10_000);
    Job light = job(2, 0.1, 100);

    assertThat(small.hasRoomFor(job(6, 5, 20_000), List.of())).isTrue();
    assertThat(small.hasRoomFor(light, running(1, light, 60, 0))).isFalse();
  }

  private static List<Capacity.Running> running(int count, Job job, int seconds, double load) {
    return Collections.nCopies(count, new Capacity.Running(job, seconds, load));
  }

  private static Job job(int cores, double load, long megabytes) {
    var cost = new Cost(100, 100 * load, megabytes);
    return new Job(
        "job", new Needs(cores, 1, Set.of()), cost, Path.of(""), List.of(), List.of(), false);
  }
}
