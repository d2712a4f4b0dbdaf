package quillstone.index.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.index.io.ByteSource.Route;
import quillstone.model.runtime.DiskGate;

class FileSourceTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void anyRangeIsReadAlike(Route route) throws IOException {
    var random = new SplittableRandom(1);
    byte[] bytes = new byte[3 * ByteSource.MAX_READ_BYTES + 70_001];
    random.nextBytes(bytes);
    try (var file = new FileSource(Files.write(folder.resolve("file"), bytes), DiskGate.OPEN)) {
      for (int i = 0; i < 50; i++) {
        int to = i % 2 == 0 ? bytes.length : random.nextInt(1, bytes.length);
        int from = random.nextInt(to);
        assertThat(file.readBytes(from, to - from, route))
            .isEqualTo(Arrays.copyOfRange(bytes, from, to));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFileThatIsCutShortIsDamaged(Route route) throws IOException {
    Path path = Files.write(folder.resolve("file"), new byte[10_000]);
    try (var file = new FileSource(path, DiskGate.OPEN)) {
      Files.write(path, new byte[5000]);

      assertThatThrownBy(() -> file.readBytes(4000, 2000, route))
          .isInstanceOf(CorruptSectionException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aBatchGivesEachWholeBlockAndLeavesOutOneThatIsCutShort() throws IOException {
    byte[] bytes = new byte[10 * Section.BLOCK_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    long[] offsets = {70_001, 0, bytes.length - 100, 8192};
    var found = new TreeMap<Integer, byte[]>();
    try (var file = new FileSource(Files.write(folder.resolve("file"), bytes), DiskGate.OPEN)) {
      assumeTrue(file.isDelivered(0), "this file system has no direct reads");

      BatchReader.read(
          IntStream.range(0, offsets.length)
              .mapToObj(
                  i ->
                      new ByteSource.Read(
                          file,
                          offsets[i],
                          Section.BLOCK_BYTES,
                          block -> found.put(i, block.toArray(ValueLayout.JAVA_BYTE))))
              .toList());
    }

    assertThat(found).containsOnlyKeys(0, 1, 3);
    found.forEach(
        (i, block) ->
            assertThat(block)
                .isEqualTo(
                    Arrays.copyOfRange(
                        bytes, (int) offsets[i], (int) offsets[i] + Section.BLOCK_BYTES)));
  }
}
