package quillstone.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk;

class DriveTest {
  private static final Key KEY = new Key(0, "filing");

  private final World world = new World(1);
  private final Machine machine = world.machine("a");

  @Test
  void aPowerLossKeepsWhatWasSyncedAndAnyPrefixOfTheRestEvenAfterAKill() {
    var lengths = new TreeSet<Integer>();
    for (int i = 0; i < 100; i++) {
      machine.drive().wipe();
      Disk disk = machine.start().disk();
      world.await(disk.append("f", new byte[2]));
      world.await(disk.sync("f"));
      world.await(disk.append("f", new byte[3]));
      machine.kill();
      assertThat(world.await(machine.start().disk().read("f", 0, 9))).hasSize(5);

      machine.crash();
      lengths.add(world.await(machine.start().disk().read("f", 0, 9)).length);
      machine.kill();
    }
    assertThat(lengths).containsExactly(2, 3, 4, 5);
  }

  @Test
  void aStoreFallsBackAsFarAsItsCheckpointAndNoFurther() {
    var clocks = new TreeSet<Long>();
    for (int i = 0; i < 100; i++) {
      machine.drive().wipe();
      MemoryStore store = machine.start().store();
      world.await(store.create(ShardSet.of(0)));
      world.await(store.apply(List.of(change(2), change(1))));
      var checkpoint = store.checkpoint();
      world.await(store.apply(List.of(change(3))));
      world.await(checkpoint);
      machine.crash();
      clocks.add(machine.start().store().peek(KEY).version().number());
      machine.kill();
    }
    assertThat(clocks).containsExactly(2L, 3L);
  }

  @Test
  void anOldDiskHoldsWhatItHeldThen() {
    Disk disk = machine.start().disk();
    world.await(disk.replace("f", new byte[] {1}));
    Drive.Snapshot old = machine.drive().snapshot();
    world.await(disk.replace("f", new byte[] {2}));
    machine.kill();
    machine.drive().restore(old);
    machine.drive().flipBit("log/f", 2);

    assertThat(world.await(machine.start().disk().read("f", 0, 9))).containsExactly(5);
  }

  @Test
  void aStalledDriveFinishesNoWriteAndAFullOneTearsIt() {
    Disk disk = machine.start().disk();
    machine.drive().setStalled(true);
    machine.drive().fillUp(3);
    var append = disk.append("f", new byte[5]);
    assertThat(world.runUntil(append::isDone, Delay.SECONDS)).isFalse();

    machine.drive().setStalled(false);
    assertThatThrownBy(() -> world.await(append)).hasCauseInstanceOf(IOException.class);
    assertThat(world.await(disk.list())).containsExactly(new Disk.FileInfo("f", 3));
  }

  private static Change change(long clock) {
    return new Change(KEY, new Version(false, 0, new Stamp(1, clock, 0)), new byte[0]);
  }
}
