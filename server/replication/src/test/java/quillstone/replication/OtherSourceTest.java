package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;

/** Recoveries that have no room for what their first source holds. */
class OtherSourceTest {
  private static final String LARGE = "x".repeat(100_000);

  private final Trio trio = new Trio();

  @ParameterizedTest(name = "the other source is away for {0} s")
  @ValueSource(ints = {3, 600})
  void twoRestartedReplicasDoWithoutAPutThatNeitherHadRoomFor(int seconds) {
    putOnAAlone();
    trio.machine(B).crash();
    trio.machine(C).crash();
    var cut = trio.world.fabric().cut(B, C);
    trio.start(B, C);
    trio.world.runFor(seconds * SECONDS);

    cut.lift();

    trio.awaitServing(B, C);
    trio.mustWrite(takedown("sealed"));
  }

  @Test
  void oneRestartedReplicaDoesWithoutItToo() {
    putOnAAlone();
    trio.machine(C).crash();
    var cut = trio.world.fabric().cut(B, C);
    trio.start(C);
    trio.world.runFor(3 * SECONDS);

    cut.lift();

    trio.awaitServing(C);
  }

  @Test
  void noOtherSourceSparesAReplicaAPutThatWasAcknowledged() {
    shrink(C);
    trio.mustWrite(put("large", LARGE));
    trio.machine(B).crash();
    trio.machine(C).crash();
    trio.drive(B).wipe();
    shrink(B);

    trio.start(B, C);
    trio.world.runFor(300 * SECONDS);

    int shard = trio.heldBy(A, "large").key().shard();
    for (NodeId node : List.of(B, C)) {
      assertThat(trio.replica(node).status().serving().contains(shard)).isFalse();
      trio.drive(node).makeRoom();
    }
    trio.awaitServing(B, C);
    assertThat(trio.documentsOn(B)).isOne();
    assertThat(trio.documentsOn(C)).isOne();
  }

  @Test
  void aRecoveryDoesNotLeaveItsSourceForOneThatHasDied() {
    shrink(C);
    trio.mustWrite(put("large", LARGE));
    trio.machine(C).crash();
    trio.start(C);
    trio.world.runFor(SECONDS);
    trio.machine(B).crash();
    trio.world.runFor(200 * SECONDS);

    for (int second = 0; second < 100; second++) {
      assertThat(trio.replica(C).status().toString()).contains("copying from " + A);
      trio.world.runFor(SECONDS);
    }
  }

  private void putOnAAlone() {
    trio.mustWrite(put("sealed", "filing"));
    shrink(B, C);
    assertThat(trio.write(put("large", LARGE))).isNotInstanceOf(Outcome.Written.class);
    assertThat(trio.heldBy(A, "large").action()).isEqualTo(Action.PUT);
  }

  private void shrink(NodeId... nodes) {
    for (NodeId node : nodes) {
      trio.drive(node).setCapacity(2_000_000);
      trio.drive(node).fillUp(250_000);
    }
    trio.world.runFor(3 * SECONDS);
  }
}
