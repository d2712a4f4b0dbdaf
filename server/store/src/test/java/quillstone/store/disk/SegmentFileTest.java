package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Pages;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;

class SegmentFileTest {
  private static final int COUNT = 70;

  /**
   * The damage comes after the file was opened and verified, and strikes its copy in memory too.
   */
  @ParameterizedTest(name = "zeros: {0}")
  @ValueSource(booleans = {true, false})
  void noVersionBodyOrAbsenceComesFromADamagedByte(boolean zeros) throws IOException {
    List<StoredVersion> versions = IntStream.range(0, COUNT).mapToObj(this::takedown).toList();
    var stream = new ByteArrayOutputStream();
    SegmentFileWriter.tombstones(_ -> VersionCursor.of(versions.iterator())).write(stream, 1);
    byte[] bytes = stream.toByteArray();
    byte[] intact = bytes.clone();
    MemorySegment copy = Arena.ofAuto().allocate(Pages.HUGE_BYTES);
    var pages =
        new Pages() {
          @Override
          public MemorySegment reserve(long size, Arena arena) {
            return copy;
          }

          @Override
          public void release(MemorySegment range) {}
        };
    var pool = new BlockPool(Long.MAX_VALUE, 0, pages);
    var file =
        new SegmentFile(
            "1", () -> ByteSource.of(MemorySegment.ofArray(bytes)), Mapping.DEFAULT, pool, _ -> {});
    file.verify();

    int refused = 0;
    for (int at = 0; at < bytes.length; at++) {
      if (zeros) {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + 128), (byte) 0);
      } else {
        bytes[at] ^= (byte) (1 << (at % Byte.SIZE));
      }
      if (!Arrays.equals(bytes, intact)) {
        assertThatThrownBy(file::verify).isInstanceOf(CorruptSectionException.class);
      }
      copy.copyFrom(MemorySegment.ofArray(bytes));
      for (StoredVersion expected : versions) {
        try {
          StoredVersion found = file.find(expected.key());
          if (found == null
              || !found.head().equals(expected.head())
              || !Arrays.equals(found.body(), expected.body())) {
            throw new AssertionError("a wrong answer with damage at byte " + at);
          }
        } catch (CorruptSectionException _) {
          refused++;
          break;
        }
      }
      System.arraycopy(intact, 0, bytes, 0, bytes.length);
    }
    assertThat(refused).isGreaterThan(bytes.length / 3);
  }

  private StoredVersion takedown(int number) {
    byte[] body = ("{\"n\":" + number + "}").getBytes(UTF_8);
    return new StoredVersion(
        VersionKey.of(new Key(number / 30, "id" + (100 + number))),
        new Version(true, 0, new Stamp(1, number, -number)),
        StoredVersion.TOMBSTONE,
        new StoredVersion.InHeap(new byte[0], body));
  }
}
