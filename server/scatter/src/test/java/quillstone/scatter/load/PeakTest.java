package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.load.Clients.Call;

/** The yardstick, and thirty leaves that have the load and the ticks of 264, in simulated time. */
class PeakTest {
  @Test
  void aRackThatReturnsColdCostsNoAnswer() {
    Peak peak = Peak.run(leavesOf(150), 25_000, PeakFault.COLD_RACK, 2, 1);

    assertThat(peak.share(Call::good)).isEqualTo(1);
    assertThat(peak.searches()).isLessThan(1.1);
  }

  @Test
  void aSurvivorThatIsTooSlowServesWhatItCanAndRefusalsEndWithTheBurst() {
    Peak peak = Peak.run(leavesOf(500), 25_000, PeakFault.BURST, 2, 1);

    assertThat(peak.share(Call::good)).isBetween(0.75, 0.99);
    assertThat(peak.share(call -> !call.good() && !call.shed)).isLessThan(0.01);
    assertThat(peak.lastMissNanos()).isLessThan(1_100 * MILLIS);
  }

  @Test
  void aSurvivorThatIsBehindDoesNotGetAMessageAtEveryTick() {
    assertThat(messagesToASurvivor(leavesOf(3_000))).as("of 340 ticks").isBetween(100, 170);
  }

  @Test
  void itRestsForMoreOfThemWhereTicksAreShorter() {
    Shape shape = leavesOf(3_000).with(new ScatterSettings(8 * MILLIS, 100, 6));

    assertThat(messagesToASurvivor(shape)).as("of 750 ticks").isBetween(100, 180);
  }

  private static int messagesToASurvivor(Shape shape) {
    var cluster = new ModelCluster(shape, 1);
    NodeId survivor = cluster.map.copysets().getFirst().nodes().getLast();
    var clients = new Clients(cluster, 4_000);
    clients.setSurveyed(false);
    PeakFault.SURVIVOR.inflict(cluster, clients, 0);
    cluster.world.runFor(200 * MILLIS);
    var received = new AtomicInteger();
    cluster.world.fabric().watch(sent -> received.addAndGet(sent.to().equals(survivor) ? 1 : 0));
    cluster.world.runFor(500 * MILLIS);
    return received.get();
  }

  @Test
  void aSurvivorIsRelievedOfItsOtherCopysetsAndSearchesStillReachFewLeaves() {
    Yardstick seen = Yardstick.run(28_000, PeakFault.SURVIVOR, 2, 1);

    assertThat(seen.share(Call::good)).isEqualTo(1);
    assertThat(seen.firstJobs()).isLessThan(12);
  }

  @Test
  void aSurvivorBesideAReplicaWithASlowDiskDoesItsWorkOnce() {
    Yardstick seen = Yardstick.run(28_000, PeakFault.SLOW_DISK, 1, 1);

    assertThat(seen.share(Call::good)).as(seen.row()).isGreaterThanOrEqualTo(0.999);
  }

  @Test
  void replicasThatACutKeepsMarkedStillTakeTheirShare() {
    Yardstick seen = Yardstick.run(30_000, PeakFault.CUT_RACKS, 1, 2);

    assertThat(seen.share(Call::good)).as(seen.row()).isGreaterThanOrEqualTo(0.999);
  }

  /** These are all of the first twelve seeds whose hosts are weak enough to miss 1% unaided. */
  @Test
  void twoStarvedReplicasDoNotSwampEachOtherWhileTheThirdIsPaused() {
    var missed =
        LongStream.of(3, 5, 6, 7, 10, 11)
            .mapToObj(seed -> Yardstick.run(25_000, PeakFault.STARVED_PAIR, 1, seed))
            .mapToDouble(seen -> seen.share(call -> !call.good()));

    assertThat(missed.average().orElseThrow()).isLessThan(0.10);
  }

  private static Shape leavesOf(long shardNanos) {
    return new Shape(
        30, 10, 12, 1, shardNanos, 1, false, new ScatterSettings(17_600 * MICROS, 100, 6));
  }
}
