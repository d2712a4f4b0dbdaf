package quillstone.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.DiskGate;
import quillstone.store.disk.IndexFolder;

class BadSectorsTest {
  private static final Duration AGE = Duration.ofMillis(30);
  private static final String NAME = "000000000001.log";

  @TempDir Path real;
  private final FaultyDisk disk = new FaultyDisk();
  private final byte[] content = new byte[30_000];

  @BeforeEach
  void write() throws IOException {
    new SplittableRandom(1).nextBytes(content);
    Files.write(disk.mount(real).resolve(NAME), content);
  }

  @Test
  void onlyTheBadBlockIsLost() throws IOException {
    disk.inject((call, file, from, to) -> failIf(isBad(call, file, from, to)));

    BadSectors.zeroIn(disk.mount(real), AGE);

    Path kept = real.resolve(NAME + Disk.UNREADABLE);
    assertThat(kept).hasBinaryContent(content);
    Files.delete(kept);
    Arrays.fill(content, 8192, 12_288, (byte) 0);
    assertOnlyTheContentIsThere();
  }

  @Test
  void aSmallFileIsMendedIfAnotherCanBeRead() throws IOException {
    Path sound = Files.write(real.resolve("sound"), content);
    disk.inject((call, file, from, to) -> failIf(isBad(call, file, from, to)));

    BadSectors.zeroInEach(mounted(NAME, "sound", "missing"), AGE);

    Files.delete(sound);
    Arrays.fill(content, 8192, 12_288, (byte) 0);
    assertOnlyTheContentIsThere();
  }

  @Test
  void smallFilesThatAllFailAreNamedAndLeftAlone() throws IOException {
    Path other = Files.write(real.resolve("other.log"), content);
    disk.inject((call, file, _, _) -> failIf(call == Call.READ && file.endsWith(".log")));

    assertThatThrownBy(() -> BadSectors.zeroInEach(mounted(NAME, "other.log"), AGE))
        .hasMessageContaining(NAME);

    Files.delete(other);
    assertOnlyTheContentIsThere();
  }

  @Test
  void anErrorThatPassesCostsNothing() throws IOException {
    var left = new AtomicInteger(20);
    disk.inject(
        (call, file, from, to) ->
            failIf(isBad(call, file, from, to) && left.decrementAndGet() > 0));

    BadSectors.zeroIn(disk.mount(real), AGE);

    assertOnlyTheContentIsThere();
  }

  @Test
  void aDiskThatFailsAsAWholeCostsNothing() throws IOException {
    disk.inject((call, file, _, _) -> failIf(call == Call.READ && file.matches("probe|.*log")));

    assertThatThrownBy(() -> BadSectors.zeroIn(disk.mount(real), AGE))
        .hasMessageContaining("has removed nothing");

    assertOnlyTheContentIsThere();
  }

  @Test
  void aCopyThatCannotBeSyncedReplacesNothing() throws IOException {
    disk.inject(
        (call, file, from, to) ->
            failIf(isBad(call, file, from, to) || (call == Call.SYNC && file.equals("mended"))));

    assertThatThrownBy(() -> BadSectors.zeroIn(disk.mount(real), AGE))
        .isInstanceOf(IOException.class);

    assertOnlyTheContentIsThere();
  }

  @Test
  void whatIsNoPartOfTheLogIsLeftAlone() throws IOException {
    Path foreign = Files.createDirectory(real.resolve("lost+found"));

    BadSectors.zeroIn(real, AGE);

    Files.delete(foreign);
    assertOnlyTheContentIsThere();
  }

  /** Pages that a failed fsync has left in memory look like any others that were written. */
  @Test
  void theLogIsReadFromTheDeviceAndNotFromWhatAKilledProcessLeftInMemory() throws IOException {
    var folder = new IndexFolder(real, DiskGate.OPEN, IndexFolder.deviceOf(real));
    folder.forgetUnwritten(NAME);
    assumeFalse(isInMemory(folder), "this file system drops no pages");
    folder.readThrough(NAME);
    var inMemory = new ArrayList<Boolean>();
    disk.inject(
        (call, file, _, _) -> {
          if (call == Call.READ && file.equals(NAME) && inMemory.isEmpty()) {
            inMemory.add(isInMemory(folder));
          }
        });

    BadSectors.zeroIn(disk.mount(real), AGE);

    assertThat(inMemory).containsExactly(false);
    assertOnlyTheContentIsThere();
  }

  private List<Path> mounted(String... names) {
    return Arrays.stream(names).map(disk.mount(real)::resolve).toList();
  }

  private static boolean isInMemory(IndexFolder folder) throws IOException {
    try (var arena = Arena.ofConfined();
        var file = FileChannel.open(folder.path().resolve(NAME))) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena).isLoaded();
    }
  }

  private static boolean isBad(Call call, String file, long from, long to) {
    return call == Call.READ && file.equals(NAME) && from <= 9000 && 9000 < to;
  }

  private static void failIf(boolean fails) throws IOException {
    if (fails) {
      throw new IOException("Input/output error");
    }
  }

  private void assertOnlyTheContentIsThere() throws IOException {
    assertThat(real.toFile().list()).containsExactly(NAME);
    assertThat(Files.readAllBytes(real.resolve(NAME))).isEqualTo(content);
  }
}
