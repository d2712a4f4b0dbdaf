package quillstone.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.io.Section;

class UncachedReaderTest {
  private static final int HOLE_BYTES = 3 << 20;

  @TempDir Path folder;

  /** A hole is not in memory until it is read, so no part that reaches into one is. */
  @Test
  void aPartThatIsNotInMemoryIsReadAlikeAtAnyOffset() throws IOException {
    byte[] bytes = new byte[HOLE_BYTES + 70_001];
    byte[] tail = new byte[bytes.length - HOLE_BYTES];
    new SplittableRandom(1).nextBytes(tail);
    System.arraycopy(tail, 0, bytes, HOLE_BYTES, tail.length);
    Path path = Files.createFile(folder.resolve("sparse"));
    try (var file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        var arena = Arena.ofConfined()) {
      file.write(MemorySegment.ofArray(tail).asByteBuffer(), HOLE_BYTES);
      MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, bytes.length, arena);
      PageAdvice.readOnlyWhatIsTouched(mapping);
      PageAdvice.markUsed(mapping, _ -> true);
      try (var reader = new UncachedReader(path, mapping)) {
        for (int end : new int[] {HOLE_BYTES + 1, HOLE_BYTES + 65_535, bytes.length}) {
          int start = end - Section.MAX_READ_BYTES;
          MemorySegment read = reader.read(mapping.asSlice(start, Section.MAX_READ_BYTES));

          assertThat(read.mismatch(MemorySegment.ofArray(bytes).asSlice(start, end - start)))
              .isEqualTo(-1);
        }
      }
    }
  }
}
