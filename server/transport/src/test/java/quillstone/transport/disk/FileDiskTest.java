package quillstone.transport.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.DiskGate;
import quillstone.transport.fault.Fault;
import quillstone.transport.fault.Faults;

class FileDiskTest {
  @TempDir Path folder;

  @Test
  void aStallHoldsUpReadsOnlyIfItSaysSo() throws InterruptedException {
    var faults = new Faults();
    faults.add(new Fault.DiskStall(), Long.MAX_VALUE);
    faults.diskGate().passRead();

    faults.add(new Fault.DiskStall(true), Long.MAX_VALUE);
    Thread reader = Thread.ofPlatform().start(faults.diskGate()::passRead);
    assertThat(reader.join(Duration.ofMillis(100))).isFalse();

    faults.clear();
    assertThat(reader.join(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void changesApplyInOrderAndOutliveTheProcess() throws IOException {
    byte[] large = new byte[3_000_001];
    new Random(1).nextBytes(large);
    try (var disk = new FileDisk(folder.resolve("a/b"), DiskGate.OPEN)) {
      var _ = disk.append("log", new byte[] {1, 2, 3});
      var _ = disk.truncate("log", 1);
      var _ = disk.append("log", new byte[] {4});
      var _ = disk.append("large", large);
      var _ = disk.replace("state", new byte[] {5, 6});
      var _ = disk.replace("state", new byte[] {7});
      var _ = disk.append("gone", new byte[] {8});
      var _ = disk.delete("gone");
      disk.sync("log").join();
    }
    try (var disk = new FileDisk(folder.resolve("a/b"), DiskGate.OPEN)) {
      assertThat(disk.list().join())
          .containsExactly(
              new FileInfo("large", large.length),
              new FileInfo("log", 2),
              new FileInfo("state", 1));
      assertThat(disk.read("log", 0, 100).join()).containsExactly(1, 4);
      assertThat(disk.read("log", 5, 100).join()).isEmpty();
      assertThat(disk.read("large", 0, large.length).join()).isEqualTo(large);
      assertThatThrownBy(() -> disk.read("gone", 0, 1).join())
          .hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void aFailureStandsUntilThatFileIsDurableOrItIsLongAgo() throws IOException {
    Duration lately = Duration.ofHours(1);
    Path inTheWay = Files.createDirectory(folder.resolve("log"));
    try (var disk = new FileDisk(folder, DiskGate.OPEN)) {
      assertThat(disk.failureWithin(lately)).isEmpty();
      assertThatThrownBy(disk.append("log", new byte[1])::join)
          .hasCauseInstanceOf(IOException.class);
      Files.delete(inTheWay);

      disk.replace("other", new byte[1]).join();
      disk.append("log", new byte[1]).join();
      assertThat(disk.failureWithin(lately)).isPresent();

      disk.sync("log").join();
      assertThat(disk.failureWithin(lately)).isEmpty();

      Files.createDirectory(folder.resolve("once"));
      assertThatThrownBy(disk.sync("once")::join).hasCauseInstanceOf(IOException.class);
      assertThat(disk.failureWithin(lately)).isPresent();
      assertThat(disk.failureWithin(Duration.ZERO)).isEmpty();
    }
  }

  @Test
  void aStallHoldsWritesAndNotReads() throws IOException {
    var faults = new Faults();
    try (var disk = new FileDisk(folder, faults.diskGate())) {
      disk.append("log", new byte[] {1}).join();
      faults.add(new Fault.DiskStall(), Long.MAX_VALUE);

      var stalled = disk.append("log", new byte[] {2});
      assertThat(disk.read("log", 0, 9).join()).containsExactly(1);
      assertThat(stalled).isNotDone();

      faults.clear();
      stalled.join();
      assertThat(disk.read("log", 0, 9).join()).containsExactly(1, 2);
    }
  }
}
