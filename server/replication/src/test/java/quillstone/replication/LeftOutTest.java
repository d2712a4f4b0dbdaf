package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;

/** An override has gone on from a, while c, which is away, has the last copies of some writes. */
class LeftOutTest {
  private static final int DOCUMENTS = 200;

  private final Trio trio = new Trio(Trio.SMALL);

  @BeforeEach
  void override() {
    trio.mustWrite(Trio.put("filing", "sealed"), Trio.put("edited", "first"));
    trio.world.runFor(SECONDS);
    trio.machine(A).crash();
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.mustWrite(Trio.takedown("filing"), Trio.put("edited", "second"));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
    trio.start(A, B);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    trio.awaitServing(A, B);
    trio.mustWrite(Trio.put("edited", "third"));
    assertThat(trio.documentsOn(A)).isEqualTo(2);
  }

  @Test
  void itIsLeftOutUntilItsPeersHaveTakenAllThatItHas() {
    trio.world.runFor(20 * SECONDS);
    assertThat(leftOut()).contains(C);

    trio.start(C);

    trio.await("c is no longer left out", () -> !leftOut().contains(C));
    assertHaveAll(A, B);
    trio.await("nor is any other", () -> leftOut().isEmpty());
  }

  @Test
  void ifItHasLostItsSeatItHandsOverBeforeItDropsItsShards() {
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
    trio.world.runFor(20 * SECONDS);
    assertThat(leftOut()).containsExactly(C);
    assertThat(trio.replica(A).status().silentPeers()).isEmpty();

    trio.start(C);

    trio.await("c has dropped its shards", () -> trio.machine(C).boot().store().shards().isEmpty());
    assertHaveAll(A, B, D);
    assertThat(leftOut()).isEmpty();
  }

  @Test
  void soDoesTheFormerMemberOfAMoveThatAnOverrideEnds() {
    trio.start(C);
    trio.await("nobody is left out", () -> leftOut().isEmpty());
    var cut = trio.world.fabric().isolate(A);
    trio.mustWrite(Trio.takedown("d1"));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
    cut.lift();
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.await("d has the seat", () -> trio.groups().stream().allMatch(g -> g.seatOf(D) != null));
    trio.start(B);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    trio.awaitServing(A, B, D);
    assertThat(trio.get("d1").action()).isEqualTo(Action.PUT);

    trio.start(C);

    trio.await("c has dropped its shards", () -> trio.machine(C).boot().store().shards().isEmpty());
    assertThat(trio.get("d1").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aDeleteMadeSinceOutlastsAHigherExternalVersionThatWasLeftOut() {
    trio.start(C);
    trio.await("nobody is left out", () -> leftOut().isEmpty());
    trio.mustWrite(Trio.put("versioned", "first", 1));
    trio.world.runFor(SECONDS);
    trio.machine(A).crash();
    trio.mustWrite(Trio.put("versioned", "fifth", 5));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
    trio.start(A, B, D);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    trio.awaitServing(A, B);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
    trio.mustWrite(Trio.delete("versioned"));

    trio.start(C);

    trio.await("c has dropped its shards", () -> trio.machine(C).boot().store().shards().isEmpty());
    assertThat(trio.get("versioned").action()).isEqualTo(Action.DELETE);
  }

  private void assertHaveAll(NodeId... nodes) {
    for (NodeId node : nodes) {
      assertThat(trio.documentsOn(node)).isEqualTo(DOCUMENTS + 2);
      assertThat(trio.heldBy(node, "filing").action()).isEqualTo(Action.TAKEDOWN);
      assertThat(trio.heldBy(node, "edited").body()).asString().isEqualTo("third");
    }
  }

  private List<NodeId> leftOut() {
    return trio.groups().stream().map(Group::leftOut).flatMap(List::stream).distinct().toList();
  }
}
