package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Disk.Space;
import quillstone.testkit.KnownBug;

/** Disks that fill sooner than they are measured, and sooner than their logs are trimmed. */
class SmallDiskTest {
  private static final List<NodeId> MEMBERS = List.of(A, B, C);

  private final Trio trio = new Trio();

  @Test
  void aBurstOfPutsThatWereAllLetInLeavesRoomForATakedown() {
    shrinkDisks();

    var _ = trio.write(puts("d", 5_000));

    trio.mustWrite(takedown("d0"));
  }

  @Test
  void aTakedownDoesNotWaitWithThePutsOfItsBatch() {
    shrinkDisks();
    var writes = new ArrayList<>(List.of(takedown("filing")));
    writes.addAll(puts("d", 2_000));

    assertThat(trio.write(writes).getFirst()).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void nodesWhoseMemoryIsFullRefusePutsButNotTakedownsUntilThereIsRoom() {
    trio.mustWrite(put("filing", "text"));
    MEMBERS.forEach(node -> trio.machine(node).boot().store().setMemoryFill(1));
    trio.world.runFor(3 * SECONDS);

    assertThat(trio.write(List.of(put("d", "text"))).getFirst())
        .isInstanceOf(Outcome.Refused.class);
    trio.mustWrite(takedown("filing"));

    MEMBERS.forEach(node -> trio.machine(node).boot().store().setMemoryFill(0.9));
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(put("d", "text"));
  }

  @Test
  void aSteadyLoadHasItsLogTrimmedInTime() {
    shrinkDisks();

    for (int round = 0; round < 200; round++) {
      trio.mustWrite(puts(round + "-", 20));
    }
  }

  @Test
  void aReplicaThatCannotCatchUpForLackOfRoomStillTakesTakedowns() {
    trio.drive(C).fillUp(20_000);
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(puts("d", 500));
    trio.world.runFor(3 * SECONDS);

    trio.machine(A).crash();

    trio.mustWrite(takedown("d0"));
  }

  @ParameterizedTest(name = "the third is down: {0}")
  @ValueSource(booleans = {false, true})
  void aFullReplicaNeedsNoRoomToConfirmADocumentThatItHas(boolean down) {
    trio.loseAcknowledgementNotices();
    if (down) {
      trio.machine(C).crash();
    }
    trio.drive(C).fillUp(20_000);
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(put("read", "filing"), put("versioned", "filing", 7));
    trio.drive(B).fillUp(20_000);
    trio.world.runFor(3 * SECONDS);

    assertThat(trio.get("read").body()).asString(UTF_8).isEqualTo("filing");
    trio.mustWrite(delete("versioned"));
  }

  @Test
  void aFullReplicaConfirmsNoDocumentThatItLacks() {
    trio.loseAcknowledgementNotices();
    trio.mustWrite(put("d", "first"));
    trio.drive(C).fillUp(20_000);
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(put("d", "second"));
    trio.machine(B).crash();

    List<Outcome> read = trio.world.await(trio.documents.get(List.of("d"), Trio.TIMEOUT_NANOS));

    assertThat(read).singleElement().isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void aDocumentThatAFullReplicaLacksHoldsUpNoOtherOfItsRead() {
    trio.loseAcknowledgementNotices();
    trio.machine(C).crash();
    trio.mustWrite(put("read", "filing"));
    trio.drive(B).setCapacity(4_000_000);
    trio.drive(B).fillUp(400_000);
    trio.world.runFor(3 * SECONDS);
    // It is let in, and then only A has room for it.
    var _ = trio.write(put("large", "x".repeat(150_000)));
    assertThat(trio.get("read").body()).asString(UTF_8).isEqualTo("filing");

    List<Outcome> read =
        trio.world.await(trio.documents.get(List.of("read", "large"), Trio.TIMEOUT_NANOS));

    assertThat(read.getFirst()).as("the document that both have").isInstanceOf(Outcome.Found.class);
    assertThat(read.getLast()).as("the one that only A has").isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void aMoveWaitsWhileItsTargetIsDownToItsReserve() {
    trio.mustWrite(puts("d", 100));
    trio.drive(D).fillUp(1 << 30);
    trio.start(D);
    trio.world.runFor(SECONDS);

    trio.controllers.apply(new BeginMove(ALL, C, D));
    trio.world.runFor(10 * SECONDS);
    assertThat(trio.groups().getFirst().members()).isEqualTo(MEMBERS);

    trio.drive(D).makeRoom();
    trio.awaitServing(D);
  }

  @Test
  void putsLeaveTheRoomThatAnErasureNeedsThoughItIsMoreThanTheReserve() {
    MEMBERS.forEach(node -> trio.drive(node).fillUp(8L << 30));
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(puts("d", 1));

    MEMBERS.forEach(node -> trio.machine(node).boot().store().setErasureBytes(8L << 30));
    trio.world.runFor(3 * SECONDS);

    assertThat(trio.write(puts("e", 1)).getFirst())
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.DISK_FULL));
    trio.mustWrite(takedown("d0"));
  }

  @Test
  void aReplicaWhosePeersGoOnStopsBeforeItsRoomForErasureAndCatchesUpOnceThereIsMore() {
    long largestSegmentBytes = 400_000;
    trio.drive(C).setCapacity(1_000_000);
    trio.machine(C).boot().store().setErasureBytes(2 * largestSegmentBytes);
    trio.drive(C).fillUp(600_000);
    trio.world.runFor(3 * SECONDS);

    for (int round = 0; round < 20; round++) {
      // The modelled index takes no disk, so this stands for what each round adds to it.
      trio.drive(C).fillUp(600_000 - 25_000 * round);
      trio.world.runFor(3 * SECONDS);
      trio.mustWrite(put("d" + round, "filing"));
    }
    trio.mustWrite(takedown("d0"));
    trio.world.runFor(3 * SECONDS);

    // The floor is 25,000 bytes, so from round 7 on a put would leave too little for a rewrite.
    assertThat(trio.documentsOn(C)).isBetween(1L, 7L);
    assertThat(trio.heldBy(C, "d0").version().takenDown()).isTrue();
    trio.drive(C).makeRoom();
    trio.await("C catches up", () -> trio.documentsOn(C) == 20);
  }

  @Test
  void aReplicaThatMustRecoverMayUseItsRoomForErasure() {
    trio.machine(C).crash();
    trio.mustWrite(puts("d", 10));
    trio.drive(C).fillUp(8L << 30);

    trio.start(C);
    trio.machine(C).boot().store().setErasureBytes(16L << 30);

    trio.await("C catches up", () -> trio.documentsOn(C) == 10);
  }

  @Test
  void aReplicaThatCannotRecoverForLackOfRoomStillTakesTakedowns() {
    trio.mustWrite(put("sealed", "filing"));
    trio.drive(C).fillUp(20_000);
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(puts("d", 500));
    trio.machine(C).crash();
    trio.start(C);
    trio.world.runFor(10 * SECONDS);

    trio.mustWrite(takedown("sealed"));
    trio.world.runFor(30 * SECONDS);

    assertThat(trio.heldBy(C, "sealed").version().takenDown()).isTrue();
  }

  @Test
  void aFullReplicaFindsRemovalsThatItsPeersLogsHaveForgottenAndVouchesForNothing() {
    var small = new Trio(Trio.SMALL);
    small.mustWrite(put("sealed", "filing"), put("old", "filing"), put("back", "first"));
    fallBehind(small);
    small.machine(C).crash();
    small.mustWrite(takedown("sealed"), delete("back"));
    small.mustWrite(put("back", "second"));
    for (int round = 0; round < 50; round++) {
      small.mustWrite(puts(round + "-", 10));
    }

    small.start(C);
    small.await("the takedown", () -> small.heldBy(C, "sealed").version().takenDown());
    small.mustWrite(delete("old"));
    small.await("the delete", () -> small.heldBy(C, "old").action() == Action.DELETE);

    assertThat(small.replica(C).status().serving().isEmpty()).isTrue();
    small.drive(C).makeRoom();
    small.awaitServing(C);
    assertThat(small.documentsOn(C)).isEqualTo(small.documentsOn(A));
    assertThat(small.heldBy(C, "back").version()).isEqualTo(small.get("back").version());
  }

  @Test
  void aDeleteThatAPutHasUndoneHoldsUpNoLaterRemoval() {
    trio.mustWrite(put("sealed", "filing"), put("back", "first"));
    fallBehind(trio);
    trio.machine(C).crash();
    trio.mustWrite(delete("back"));
    trio.start(C);
    trio.world.runFor(SECONDS);

    trio.mustWrite(put("back", "x".repeat(50_000)));
    trio.mustWrite(takedown("sealed"));

    trio.await("the takedown", () -> trio.heldBy(C, "sealed").version().takenDown());
  }

  @Test
  void aFullReplicaRecoversOnceThePutsThatItWaitsForAreDeleted() {
    fallBehind(trio);
    trio.machine(C).crash();
    trio.start(C);
    trio.world.runFor(10 * SECONDS);

    trio.mustWrite(delete("large"));

    trio.awaitServing(C);
  }

  @Test
  void aFullReplicaThatServesTakesATakedownThatItMissedAndStaysBehind() {
    trio.mustWrite(put("sealed", "filing"));
    fallBehind(trio);
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(takedown("sealed"));
    cut.lift();

    trio.await("the takedown", () -> trio.heldBy(C, "sealed").version().takenDown());
    trio.world.runFor(10 * SECONDS);

    assertThat(trio.fresh(C).contains(trio.get("large").key().shard())).isFalse();
  }

  @Test
  void aRecoveringReplicaKeepsItsRoomForErasureUntilAPeerDies() {
    restartWithRoomOnlyToErase();
    trio.world.runFor(30 * SECONDS);
    assertThat(trio.documentsOn(C)).isZero();

    trio.machine(B).crash();

    trio.awaitServing(C);
    trio.mustWrite(delete("large"));
  }

  @Test
  @KnownBug("a-recovery-spends-its-room-for-erasure")
  void aRecoveryThatItsShardsNeedLeavesRoomToErase() {
    trio.machine(C).crash();
    trio.mustWrite(put("large", "x".repeat(45_000)));
    trio.machine(B).crash();
    long freeBytes = 400_000;
    trio.drive(C).setCapacity(4_000_000);
    trio.drive(C).fillUp(freeBytes);
    trio.start(C);
    // At first a copy of this segment, with its margin of a quarter, fits above the floor.
    long largestSegmentBytes = 230_000;
    trio.machine(C).boot().store().setErasureBytes(2 * largestSegmentBytes);

    trio.awaitServing(C);

    // The modelled index takes no disk.
    var left = new Space(freeBytes - trio.heldBy(C, "large").body().length, 4_000_000);
    assertThat(left.freeBytes() - left.floorBytes())
        .as("the room above the floor")
        .isGreaterThanOrEqualTo(largestSegmentBytes * 5 / 4);
  }

  @Test
  void aRecoveringReplicaUsesItsRoomForErasureIfNoMajorityServes() {
    restartWithRoomOnlyToErase();
    trio.machine(A).crash();
    trio.machine(B).crash();

    trio.start(A);

    trio.awaitServing(A, C);
  }

  @Test
  void aRecoveryThatCannotFinishWhileAPeerIsAwayKeepsItsRoomForErasure() {
    var small = new Trio(Trio.SMALL);
    small.machine(C).crash();
    for (int i = 0; i < 20; i++) {
      small.mustWrite(put("d" + i, "x".repeat(20_000)));
    }
    small.mustWrite(put("too large", "x".repeat(95_000)));
    small.machine(B).crash();
    small.drive(C).setCapacity(4_000_000);
    small.drive(C).fillUp(400_000);

    small.start(C);
    small.machine(C).boot().store().setErasureBytes(800_000);
    small.world.runFor(300 * SECONDS);

    // Each of these documents reaches into that room.
    assertThat(small.documentsOn(C)).isZero();
  }

  @ParameterizedTest(name = "with all of them: {0}")
  @ValueSource(booleans = {false, true})
  void aRecoveringReplicaKeepsItsRoomForErasureWhileAPeerRestarts(boolean all) {
    restartWithRoomOnlyToErase();
    trio.world.runFor(5 * SECONDS);

    trio.machine(B).crash();
    if (all) {
      trio.machine(A).crash();
      trio.start(A);
    }
    trio.world.runFor(20 * SECONDS);
    trio.start(B);
    trio.awaitServing(A, B);
    trio.world.runFor(60 * SECONDS);

    assertThat(trio.documentsOn(C)).isZero();
  }

  @Test
  void aRestartTakesNothingOfTheRoomForErasureIfThatWouldNotEndTheRecovery() {
    var small = new Trio(Trio.SMALL);
    small.machine(C).crash();
    for (int i = 0; i < 50; i++) {
      small.mustWrite(put("d" + i, "x".repeat(5_000)));
    }

    restartWithRoomOnlyToErase(small, 1_000_000);
    small.world.runFor(30 * SECONDS);

    assertThat(small.documentsOn(C)).isZero();
  }

  @Test
  void aRestartMayTakeALittleOfTheRoomForErasureToEndTheRecovery() {
    var small = new Trio(Trio.SMALL);
    small.machine(C).crash();
    // Only the last of these has to fit.
    for (int i = 0; i < 50; i++) {
      small.mustWrite(put("d", "x".repeat(5_000)));
    }

    restartWithRoomOnlyToErase(small, 1_000_000);

    small.awaitServing(C);
  }

  @Test
  void anEmptyReplicaCopiesNoFilesIntoItsRoomForErasure() {
    var small = new Trio(Trio.SMALL);
    small.mustWrite(puts("d", 500));
    small.machine(C).crash();
    small.drive(C).wipe();

    restartWithRoomOnlyToErase(small, 400_000);
    small.world.runFor(30 * SECONDS);

    assertThat(small.documentsOn(C)).isZero();
    small.drive(C).makeRoom();
    small.awaitServing(C);
    assertThat(small.documentsOn(C)).isEqualTo(500);
  }

  @ParameterizedTest(name = "{0} documents")
  @ValueSource(ints = {100, 500})
  void aMoveThatWaitsForRoomStillTakesTakedowns(int documents) {
    var small = new Trio(Trio.SMALL);
    List<Write> writes = puts("d", documents);
    small.mustWrite(writes);
    small.start(D);
    small.controllers.apply(new BeginMove(ALL, C, D));
    small.await("D has the shards", () -> small.machine(D).boot().store().shards().equals(ALL));
    small.await("a part has moved", () -> !heldBy(small, D, writes).isEmpty());
    String id = heldBy(small, D, writes).getFirst();
    small.drive(D).fillUp(1 << 30);
    var cut = small.world.fabric().isolate(D);
    small.world.runFor(3 * SECONDS);
    cut.lift();
    small.world.runFor(10 * SECONDS);

    small.mustWrite(takedown(id));

    small.await("the takedown", () -> small.heldBy(D, id).version().takenDown());
    assertThat(small.groups().getFirst().members()).isEqualTo(MEMBERS);
    small.drive(D).makeRoom();
    small.awaitServing(D);
    assertThat(small.documentsOn(D)).isEqualTo(documents);
  }

  private static List<String> heldBy(Trio trio, NodeId node, List<Write> writes) {
    return writes.stream()
        .map(Write::id)
        .filter(id -> trio.heldBy(node, id).action() == Action.PUT)
        .toList();
  }

  private void restartWithRoomOnlyToErase() {
    trio.machine(C).crash();
    trio.mustWrite(put("large", "x".repeat(45_000)));
    restartWithRoomOnlyToErase(trio, 400_000);
  }

  private static void restartWithRoomOnlyToErase(Trio trio, long freeBytes) {
    trio.drive(C).setCapacity(4_000_000);
    trio.drive(C).fillUp(freeBytes);
    trio.start(C);
    trio.machine(C).boot().store().setErasureBytes(2 * freeBytes);
  }

  /** Leaves C without a document for which it has no room. */
  private static void fallBehind(Trio trio) {
    trio.drive(C).setCapacity(4_000_000);
    trio.drive(C).fillUp(200_000);
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(put("large", "x".repeat(45_000)));
    trio.world.runFor(3 * SECONDS);
  }

  private void shrinkDisks() {
    MEMBERS.forEach(node -> trio.drive(node).setCapacity(300_000));
    trio.world.runFor(3 * SECONDS);
  }
}
