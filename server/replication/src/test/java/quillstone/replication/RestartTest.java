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

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.testkit.world.Drive;

/** Starting again on intact, old, empty, damaged and failing disks. */
class RestartTest {
  private static long logBytes(Drive drive) {
    return drive.files().stream().mapToLong(FileInfo::bytes).sum();
  }

  @Test
  void anIntactDiskFetchesOnlyWhatItMissed() {
    var trio = new Trio();
    trio.mustWrite(puts("before", 100));
    trio.world.runFor(5 * SECONDS);
    double compared = trio.measured("quillstone.replica.compared.shards");
    trio.machine(C).crash();
    trio.mustWrite(puts("during", 30));

    trio.start(C);
    trio.awaitServing(C);
    trio.world.runFor(5 * SECONDS);

    assertThat(trio.documentsOn(C)).isEqualTo(130);
    assertThat(trio.measured("quillstone.replica.fetched.changes")).isEqualTo(30);
    assertThat(trio.measured("quillstone.replica.compared.shards")).isEqualTo(compared);
  }

  @Test
  void aColdStartNeedsOnlyTwoOfTheThree() {
    var trio = new Trio();
    trio.machine(C).crash();
    trio.mustWrite(puts("d", 50));
    trio.machine(A).crash();
    trio.machine(B).crash();

    trio.start(B, C);
    trio.awaitServing(B, C);

    assertThat(trio.documentsOn(C)).isEqualTo(50);
    trio.mustWrite(put("after", "x"));
  }

  @Test
  void anOldDiskWaitsForTheOnlyReplicaThatHasTheTakedown() {
    var trio = new Trio();
    trio.mustWrite(put("filing", "sealed"));
    Drive.Snapshot old = trio.drive(B).snapshot();
    trio.machine(C).crash();
    trio.mustWrite(takedown("filing"));
    trio.machine(A).crash();
    trio.machine(B).crash();
    trio.drive(B).restore(old);

    trio.start(B, C);
    trio.world.runFor(10 * SECONDS);

    int shard = Key.of("filing", ALL.size()).shard();
    assertThat(trio.fresh(B)).doesNotContain(shard);
    assertThat(trio.fresh(C)).doesNotContain(shard);
    assertThat(trio.replica(B).status().waits()).anyMatch(wait -> wait.endsWith("one of [a]"));

    trio.start(A);
    trio.awaitServing(A, B, C);
    assertThat(trio.heldBy(B, "filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void twoEmptyDisksWaitForTheThirdAndThenLoseNothing() {
    var trio = new Trio();
    trio.mustWrite(puts("d", 50));
    List.of(A, B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
    trio.drive(C).wipe();

    trio.start(B, C);
    trio.world.runFor(10 * SECONDS);
    assertThat(trio.fresh(B)).isEmpty();

    trio.start(A);
    trio.awaitServing(A, B, C);
    assertThat(trio.documentsOn(B)).isEqualTo(50);
  }

  @Test
  void theOperatorMayGoOnFromOneCopy() {
    var trio = new Trio();
    trio.mustWrite(puts("d", 50));
    Drive.Snapshot old = trio.drive(B).snapshot();
    trio.mustWrite(puts("lost", 50));
    trio.world.runFor(3 * SECONDS);
    List.of(A, B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).restore(old);
    trio.drive(C).wipe();
    trio.start(B, C);
    trio.world.runFor(10 * SECONDS);
    assertThat(trio.fresh(B)).as("its reports show that b's disk is old").isEmpty();

    trio.controllers.apply(new ShardCommand.Trust(ALL, B, 0, true));

    trio.awaitServing(B, C);
    assertThat(trio.documentsOn(C)).isEqualTo(50);
    trio.mustWrite(put("after", "x"));
  }

  @Test
  void aFlippedBitAnywhereInTheLogIsMadeUpFor() {
    for (int tenth = 0; tenth < 10; tenth++) {
      var trio = new Trio();
      for (int i = 0; i < 10; i++) {
        trio.mustWrite(puts(i + "-", 5));
      }
      trio.machine(B).crash();
      FileInfo segment =
          trio.drive(B).files().stream()
              .filter(file -> file.name().endsWith(".log"))
              .findFirst()
              .orElseThrow();
      trio.drive(B).flipBit(segment.name(), 8 * segment.bytes() * tenth / 10);

      trio.start(B);
      trio.awaitServing(B);

      assertThat(trio.documentsOn(B)).isEqualTo(50);
    }
  }

  @Test
  void aShardFoundCorruptIsCopiedAgainWhileTheOthersServe() {
    var trio = new Trio();
    trio.mustWrite(puts("d", 100));

    trio.drive(B).corruptShard(3);
    trio.await("b notices", () -> !trio.replica(B).status().serving().contains(3));

    assertThat(trio.replica(B).status().serving().size()).isEqualTo(ALL.size() - 1);
    trio.awaitServing(B);
    assertThat(trio.documentsOn(B)).isEqualTo(100);
    assertThat(trio.groups()).as("the group is whole again").hasSize(1);
  }

  @Test
  void whatIsAcknowledgedAfterAFailedSyncSurvivesAPowerCut() {
    var trio = new Trio();
    trio.machine(C).crash();
    trio.drive(A).failSyncs(2);
    trio.drive(B).failSyncs(3);
    trio.mustWrite(puts("d", 50));
    trio.machine(A).crash();
    trio.machine(B).crash();

    trio.start(A, B);
    trio.awaitServing(A, B);

    assertThat(trio.documentsOn(A)).isEqualTo(50);
    assertThat(trio.measured("quillstone.replica.fetched.changes")).isZero();
  }

  @Test
  void aDiskThatFilledUpCatchesUpOnceItHasRoom() {
    var trio = new Trio();
    trio.drive(C).fillUp(100);
    trio.mustWrite(puts("d", 50));
    assertThat(trio.fresh(C)).isEmpty();

    trio.drive(C).makeRoom();
    trio.world.runFor(5 * SECONDS);

    assertThat(trio.fresh(C)).isEqualTo(ALL);
    assertThat(trio.documentsOn(C)).isEqualTo(50);
  }

  @Test
  void theLogStaysBoundedAndATrimmedLogLosesNothing() {
    var trio = new Trio(Trio.SMALL);
    trio.machine(A).boot().store().setCheckpointLatency(_ -> MILLIS);
    for (int i = 0; i < 100; i++) {
      trio.mustWrite(puts(i + "-", 20));
      assertThat(logBytes(trio.drive(A))).isLessThan(2 * Trio.SMALL.checkpointBytes());
    }
    List.of(A, B, C).forEach(node -> trio.machine(node).crash());

    trio.start(A, B, C);
    trio.awaitServing(A, B, C);

    assertThat(trio.documentsOn(A)).isEqualTo(2_000);
  }

  @Test
  void putsAreRefusedWhileCheckpointsFallFarBehind() {
    var trio = new Trio(Trio.SMALL);
    List.of(A, B, C)
        .forEach(
            node -> trio.machine(node).boot().store().setCheckpointLatency(_ -> 600 * SECONDS));

    for (int i = 0; i < 100; i++) {
      var _ = trio.write(puts(i + "-", 20));
    }

    assertThat(logBytes(trio.drive(A))).isLessThan(9 * Trio.SMALL.checkpointBytes());
    assertThat(trio.write(put("one more", "x"))).isInstanceOf(Outcome.Refused.class);
    trio.mustWrite(takedown("filing"));
  }

  @Test
  void textLeavesAQuietLogWithAge() {
    var trio = new Trio();
    trio.mustWrite(put("filing", "sealed ".repeat(1_000)), takedown("filing"));
    assertThat(logBytes(trio.drive(A))).isGreaterThan(7_000);

    trio.world.runFor(ReplicationSettings.DEFAULT.checkpointNanos() + 5 * SECONDS);

    assertThat(logBytes(trio.drive(A))).isLessThan(500);
  }
}
