package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.replication.FakeControllers.Release;

/** The controllers remember no override until the test upgrades the cluster. */
class EarlierOverridesTest {
  private final Trio trio = Trio.of(Release.WITHOUT_A_RECORD_OF_OVERRIDES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedOneAndWasReplacedHandsOverWhatOnlyItHas(boolean startsLast) {
    trio.mustWrite(Trio.put("filing", "sealed"));
    trio.world.runFor(SECONDS);
    trio.machine(A).crash();
    trio.mustWrite(Trio.takedown("filing"));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
    trio.start(A, B);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, false));
    trio.awaitServing(A, B);
    replaceC();

    trio.upgrade(startsLast ? new NodeId[] {A, B, D} : new NodeId[] {C});
    trio.world.runFor(20 * SECONDS);
    if (!startsLast) {
      assertThat(storedByC()).isEqualTo(ALL);
      assertThat(trio.replica(C).status().waits()).singleElement().asString().contains("upgrade");
      assertThat(trio.replica(C).status().recovering()).isEqualTo(ShardSet.EMPTY);
    }
    trio.start(startsLast ? new NodeId[] {C} : new NodeId[] {A, B, D});

    trio.await("c has dropped its shards", () -> storedByC().isEmpty());
    assertThat(List.of(A, B, D))
        .allMatch(node -> trio.heldBy(node, "filing").action() == Action.TAKEDOWN);
    awaitNoneLeftOut();
  }

  @Test
  void soDoesAFormerMemberThatSleptThroughOne() {
    trio.mustWrite(Trio.put("filing", "sealed"));
    trio.world.runFor(SECONDS);
    var missed = trio.world.fabric().isolate(A);
    trio.mustWrite(Trio.takedown("filing"));
    trio.machine(B).crash();
    trio.drive(B).wipe();
    var away = trio.world.fabric().isolate(C);
    missed.lift();
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.await("d has the seat", () -> trio.groups().stream().allMatch(g -> g.seatOf(D) != null));
    trio.world.runFor(SECONDS);
    trio.machine(C).crash();
    trio.start(B);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, false));
    trio.awaitServing(A, B, D);
    away.lift();

    trio.upgrade(C);
    trio.world.runFor(20 * SECONDS);
    assertThat(storedByC()).isEqualTo(ALL);
    trio.start(A, B, D);

    trio.await("c has dropped its shards", () -> storedByC().isEmpty());
    assertThat(trio.heldBy(A, "filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void whereNothingIsKeptTheUpgradeLeavesNobodyOutForLong() {
    trio.mustWrite(Trio.puts("d", 40));

    trio.upgrade(A, B, C);

    trio.await("c is left out", () -> trio.groups().getFirst().leftOut().contains(C));
    awaitNoneLeftOut();
  }

  private void replaceC() {
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
  }

  private ShardSet storedByC() {
    return trio.machine(C).boot().store().shards();
  }

  private void awaitNoneLeftOut() {
    trio.await(
        "none is left out",
        () -> trio.groups().stream().allMatch(group -> group.leftOut().isEmpty()));
  }
}
