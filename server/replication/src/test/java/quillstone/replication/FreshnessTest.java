package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.testkit.world.Fabric;

/** When a replica may answer a query. */
class FreshnessTest {
  private static final int SHARD = Key.of("filing", ALL.size()).shard();

  @ParameterizedTest(name = "controllers down: {0}")
  @ValueSource(booleans = {false, true})
  void aReplicaThatMissedATakedownIsFreshOnlyOnceItHasIt(boolean controllersDown) {
    var trio = new Trio();
    trio.mustWrite(put("filing", "sealed"));
    Fabric.Rule lag = trio.world.fabric().starve(C, Traffic.CHANGES);
    trio.mustWrite(takedown("filing"));
    trio.controllers.setDown(controllersDown);

    assertThat(trio.fresh(C)).doesNotContain(SHARD);
    assertThat(trio.fresh(A)).isEqualTo(ALL);

    lag.lift();
    trio.world.runFor(SECONDS);
    assertThat(trio.fresh(C)).isEqualTo(ALL);
    assertThat(trio.heldBy(C, "filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void byMarksOneReplicaIsEnoughExceptForTheShardsThatItMisses() {
    var trio = new Trio();
    trio.world.fabric().starve(C, Traffic.CHANGES);
    trio.mustWrite(takedown("filing"));
    trio.machine(A).crash();
    trio.machine(B).crash();

    assertThat(trio.fresh(C)).isEqualTo(ALL.minus(ShardSet.of(SHARD)));

    trio.controllers.setDown(true);
    assertThat(trio.fresh(C)).isEmpty();
  }

  @Test
  void aMarkIsMadeUpForAndClearedWithoutWaitingForATimer() {
    var trio = new Trio();
    trio.world.fabric().drop(sent -> sent.from().name().equals("x") && sent.to().equals(C));
    trio.mustWrite(puts("d", 100));
    assertThat(trio.measured("quillstone.marks")).isPositive();

    trio.world.runFor(15 * MILLIS);

    assertThat(trio.documentsOn(C)).isEqualTo(100);
    assertThat(trio.controllers.state().groups().marks()).isEmpty();
  }

  @Test
  void aReplicaThatStaysBehindSaysSo() {
    var trio = new Trio();
    Fabric.Rule lag = trio.world.fabric().starve(A, Traffic.CHANGES);
    trio.mustWrite(takedown("filing"));
    trio.world.runFor(10 * SECONDS);

    assertThat(trio.measured("quillstone.replica.behind.shards")).isEqualTo(1);
    assertThat(trio.measured("quillstone.replica.lag.seconds")).isBetween(8.0, 10.1);
    assertThat(trio.replica(A).status().waits()).singleElement().asString().contains("b and c");
    assertThat(trio.replica(A).status().alarms()).singleElement().asString().contains("behind");
    assertThat(trio.replica(A).status().silentPeers()).containsExactly(B, C);

    lag.lift();
    trio.world.runFor(2 * SECONDS);
    assertThat(trio.measured("quillstone.replica.lag.seconds")).isZero();
    trio.world.runFor(2 * SECONDS);
    assertThat(trio.replica(A).status().alarms()).isEmpty();
    assertThat(trio.replica(A).status().silentPeers()).isEmpty();
  }

  @Test
  void briefMarksRaiseNoAlarmHoweverManyThereAre() {
    var trio = new Trio();
    for (int i = 0; i < 20; i++) {
      Fabric.Rule lag = trio.world.fabric().starve(A, Traffic.CHANGES);
      trio.mustWrite(put("d" + i, "order"));
      trio.world.runFor(300 * MILLIS);
      lag.lift();

      BooleanSupplier alarmed =
          () ->
              !trio.replica(A).status().alarms().isEmpty()
                  || !trio.replica(A).status().silentPeers().isEmpty();
      assertThat(trio.world.runUntil(alarmed, 700 * MILLIS)).isFalse();
    }
    assertThat(trio.measured("quillstone.marks")).isGreaterThanOrEqualTo(20);
  }

  @Test
  void replicasNameAPeerThatTheyCannotReachThoughNothingIsWritten() {
    var trio = new Trio();
    trio.world.fabric().isolate(C);

    trio.world.runFor(11 * SECONDS);

    assertThat(trio.replica(A).status().silentPeers()).containsExactly(C);
    assertThat(trio.replica(C).status().silentPeers()).containsExactly(A, B);
  }

  @Test
  void aReplicaTooFarBehindForTheLogComparesWholeShards() {
    var trio = new Trio(Trio.SMALL);
    double compared = trio.measured("quillstone.replica.compared.shards");
    Fabric.Rule cut = trio.world.fabric().isolate(C);
    for (int i = 0; i < 20; i++) {
      trio.mustWrite(puts(i + "-", 40));
    }

    cut.lift();
    trio.await("marks are cleared", () -> trio.controllers.state().groups().marks().isEmpty());

    assertThat(trio.documentsOn(C)).isEqualTo(800);
    assertThat(trio.measured("quillstone.replica.compared.shards")).isGreaterThan(compared);
  }

  @Test
  void anIdleGroupCostsAFewMessagesASecondWhateverItsSize() {
    var trio = new Trio();
    trio.mustWrite(puts("d", 100));
    trio.world.runFor(5 * SECONDS);
    var sent = new ArrayList<Fabric.Envelope>();
    trio.world.fabric().watch(sent::add);

    trio.world.runFor(30 * SECONDS);

    assertThat(sent).hasSizeLessThan(150);
  }
}
