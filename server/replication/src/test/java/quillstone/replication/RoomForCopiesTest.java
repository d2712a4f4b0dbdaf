package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import org.junit.jupiter.api.Test;
import quillstone.testkit.world.Fabric;

/** How a recovery judges whether what it lacks will fit. */
class RoomForCopiesTest {
  private final Trio trio = new Trio(Trio.SMALL);

  @Test
  void filesAreNotCopiedIfTheyFitButTheirErasureWouldNot() {
    trio.mustWrite(puts("d", 5_000));
    trio.machine(C).crash();
    trio.drive(C).wipe();
    trio.drive(C).setCapacity(4_000_000);
    // Above the floor and what a fold may need, this holds one shard's files, but not twice as
    // much.
    trio.drive(C).fillUp(285_000);

    trio.start(C);
    trio.world.runFor(30 * SECONDS);

    assertThat(trio.measured("quillstone.replica.imported.shards")).isZero();
    trio.drive(C).makeRoom();
    trio.awaitServing(C);
    assertThat(trio.documentsOn(C)).isEqualTo(5_000);
  }

  @Test
  void aRecoveryIsJudgedThoughItsSourceHasForgottenItsPlaceInTheLog() {
    trio.mustWrite(put("first", "x"));
    trio.world.runFor(10 * SECONDS);
    trio.machine(C).crash();
    trio.mustWrite(put("large", "x".repeat(45_000)));
    trio.drive(C).setCapacity(4_000_000);
    trio.drive(C).fillUp(400_000);
    Fabric.Rule cut = trio.world.fabric().cut(B, C);
    trio.start(C);
    trio.machine(C).boot().store().setErasureBytes(800_000);
    trio.world.runFor(5 * SECONDS);
    for (int i = 0; i < 100; i++) {
      trio.mustWrite(put("often", "x"));
    }

    trio.machine(B).crash();
    cut.lift();

    trio.awaitServing(A, C);
    trio.mustWrite(takedown("first"));
  }
}
