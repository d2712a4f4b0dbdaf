package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;

/** A replica whose peers have long forgotten its place, but for the files of their history. */
class LongAbsenceTest {
  private static final String COMPARED = "quillstone.replica.compared.shards";

  /** It has memory for some 60 frames. */
  private final Trio trio = new Trio(ReplicationSettings.forHeap(1 << 20));

  private double comparedBefore;

  @BeforeEach
  void leave() {
    write("old", 50);
    trio.world.runFor(70 * SECONDS);
    trio.machine(C).crash();
    write("new", 200);
    trio.mustWrite(takedown("old1"), delete("old2"));
    write("later", 100);
    trio.world.runFor(70 * SECONDS);
    comparedBefore = trio.measured(COMPARED);
  }

  @Test
  void itReadsOnlyWhatHasChanged() {
    comeBack();

    assertThat(trio.measured(COMPARED)).isEqualTo(comparedBefore);
  }

  @Test
  void thatHoldsThoughItsPeersHaveRestarted() {
    for (int round = 0; round < 2; round++) {
      write("later", 100);
      trio.machine(A).crash();
      trio.machine(B).crash();
      trio.start(A, B);
      trio.awaitServing(A, B);
    }

    comeBack();

    assertThat(trio.measured(COMPARED)).isEqualTo(comparedBefore);
  }

  @Test
  void itComparesIfTheFilesAreDamaged() {
    for (NodeId peer : List.of(A, B)) {
      Disk disk = trio.machine(peer).boot().disk();
      for (Disk.FileInfo file : historyOf(peer)) {
        trio.world.await(disk.truncate(file.name(), file.bytes() / 2));
      }
    }

    comeBack();

    assertThat(trio.measured(COMPARED)).isGreaterThan(comparedBefore);
  }

  @Test
  void itComparesWithAPeerThatWasRebuiltMeanwhile() {
    trio.machine(B).crash();
    trio.drive(B).corruptShard(0);
    trio.start(B);
    trio.awaitServing(B);
    write("later", 100);
    trio.machine(A).crash(); // Or C might copy from A, and take over its place in B's log.
    comparedBefore = trio.measured(COMPARED);

    comeBack();

    assertThat(trio.measured(COMPARED)).isGreaterThan(comparedBefore);
  }

  @Test
  void theFilesGiveWayOnATightDisk() {
    assertThat(historyOf(A)).isNotEmpty();
    trio.drive(A).setCapacity(40_000_000);
    trio.drive(A).fillUp(3_000_000);

    write("later", 100);

    assertThat(historyOf(A)).isEmpty();
  }

  private List<Disk.FileInfo> historyOf(NodeId node) {
    return trio.world.await(trio.machine(node).boot().disk().list()).stream()
        .filter(file -> file.name().startsWith("history"))
        .toList();
  }

  private void write(String prefix, int count) {
    puts(prefix, count).forEach(trio::mustWrite);
  }

  private void comeBack() {
    trio.start(C);
    trio.awaitServing(C);
    trio.world.runFor(10 * SECONDS);
    assertThat(trio.documentsOn(C)).isEqualTo(350);
    assertThat(trio.heldBy(C, "old1").version().takenDown()).isTrue();
    assertThat(trio.heldBy(C, "old2").body()).isEmpty();
  }
}
