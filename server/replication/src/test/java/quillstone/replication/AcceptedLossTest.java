package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.testkit.world.Drive;

/** A loss is accepted while c has yet to discard a disk from before its last run. */
class AcceptedLossTest {
  private static final List<NodeId> NODES = List.of(A, B, C);

  private final Trio trio = new Trio();

  static LongStream delays() {
    return LongStream.range(0, 40).map(step -> step * MILLIS / 2);
  }

  @ParameterizedTest
  @MethodSource("delays")
  void itRecoversWheneverItHearsThatItIsLeftOut(long delayNanos) {
    trio.mustWrite(Trio.puts("d", 20));
    // Two groups, so that one's copy waits while the other's is being dropped.
    trio.controllers.apply(new ShardCommand.BeginMove(ShardSet.range(0, 4), A, D));
    Runnable loss = trio.controllers.lossFromHere();
    supersedeDiskOfC();

    startAfter(loss, delayNanos);

    trio.awaitServing(A, B, C);
    assertThat(trio.documentsOn(C)).isEqualTo(20);
  }

  @Test
  void itKeepsTheLastCopyOfATakedownUntilItHasHeard() {
    trio.mustWrite(Trio.put("filing", "sealed"));
    trio.world.runFor(5 * SECONDS);
    Runnable loss = trio.controllers.lossFromHere();
    trio.machine(A).crash();
    trio.mustWrite(Trio.takedown("filing"));
    supersedeDiskOfC();
    trio.drive(B).wipe();

    startAfter(loss, 2 * SECONDS);

    trio.awaitServing(A, B, C);
    trio.world.runFor(20 * SECONDS);
    assertThat(NODES).allMatch(node -> trio.heldBy(node, "filing").action() == Action.TAKEDOWN);
  }

  /** It runs on another, and then starts on its own again while no peer runs. */
  private void supersedeDiskOfC() {
    trio.machine(C).crash();
    Drive.Snapshot own = trio.drive(C).snapshot();
    trio.drive(C).wipe();
    trio.start(C);
    trio.awaitServing(C);
    NODES.forEach(node -> trio.machine(node).crash());
    trio.drive(C).restore(own);
    trio.start(C);
    trio.world.runFor(5 * SECONDS);
    trio.machine(C).crash();
  }

  private void startAfter(Runnable loss, long delayNanos) {
    loss.run();
    trio.controllers.delayDeclarations(delayNanos);
    trio.start(A, B, C);
  }
}
