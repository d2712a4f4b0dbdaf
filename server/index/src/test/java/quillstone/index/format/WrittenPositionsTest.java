package quillstone.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.Positions;

/** A term's positions read as the arrays that were written, however unlike its documents are. */
class WrittenPositionsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "{0} postings of up to 2^{1} positions, up to 2^{2} apart")
  @CsvSource({
    "1, 0, 0",
    "1, 0, 30",
    "33, 0, 30",
    "32, 1, 0",
    "1000, 0, 12",
    "1000, 3, 10",
    "1000, 3, 27",
    "300, 10, 0",
    "300, 12, 16",
    "40, 20, 3"
  })
  void readAndRetained(int size, int frequencyBits, int gapBits) throws IOException {
    int[][] postings = new int[size][];
    Arrays.setAll(postings, _ -> draw(frequencyBits, gapBits));
    Positions positions = write(postings);

    int[] ranks = IntStream.range(0, size).toArray();
    positions.prefetch(ranks, size);
    for (int rank : IntStream.concat(Arrays.stream(ranks), random.ints(300, 0, size)).toArray()) {
      int[] own = postings[rank];
      assertThat(positions.seek(rank)).isEqualTo(own.length);
      if (random.nextBoolean()) {
        int count = random.nextBoolean() ? own.length : 1 + random.nextInt(own.length);
        int[] read = new int[1 + count + (random.nextBoolean() ? EliasFano.SLACK : 0)];
        positions.read(count, read, 1);
        assertThat(Arrays.copyOfRange(read, 1, 1 + count)).isEqualTo(Arrays.copyOf(own, count));
      } else {
        checkRetain(positions, own, postings[Math.min(rank + 1, size - 1)]);
      }
    }
  }

  /** It asks for its positions, their neighbours, and where the next document's would follow. */
  private void checkRetain(Positions positions, int[] own, int[] next) {
    int offset = random.nextInt(-3, 4);
    IntStream near = random.ints(20, 0, own.length).map(i -> own[i] + random.nextInt(-1, 2));
    IntStream beyond = IntStream.of(-1, 0, own[own.length - 1] + (1 + next[0]) % (1 << 29));
    int[] starts =
        IntStream.concat(near, beyond).map(at -> at - offset).distinct().sorted().toArray();
    int[] expected =
        Arrays.stream(starts).filter(at -> Arrays.binarySearch(own, at + offset) >= 0).toArray();
    int end = positions.retain(starts, 0, starts.length, offset, 0);
    assertThat(Arrays.copyOf(starts, end)).isEqualTo(expected);
  }

  private int[] draw(int frequencyBits, int gapBits) {
    int[] own = new int[1 + random.nextInt(1 << random.nextInt(frequencyBits + 1))];
    int maxGap = 1 << random.nextInt(gapBits + 1);
    Arrays.setAll(own, i -> (i == 0 ? 0 : own[i - 1] + 1) + random.nextInt(maxGap));
    return own;
  }

  private static Positions write(int[][] postings) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new SectionOutput(bytes);
    var writer = new PositionsWriter(out);
    int[] frequencies = Arrays.stream(postings).mapToInt(own -> own.length).toArray();
    var all =
        IntBuffer.wrap(
            Arrays.stream(postings).flatMapToInt(WrittenPositionsTest::gapsOf).toArray());
    long place =
        writer.write(frequencies, postings.length, (_, count, into) -> all.get(into, 0, count));
    var directory = new ByteBuffersDataOutput();
    writer.finish(directory);
    long root = out.position();
    directory.copyTo(out);
    out.finish(root);
    var section = Section.of(MemorySegment.ofArray(bytes.toByteArray()));
    section.pin(root, section.size());
    var extents = new PositionExtents(new SectionInput(section, root));
    return extents.open(section, place, postings.length);
  }

  private static IntStream gapsOf(int[] positions) {
    return IntStream.range(0, positions.length)
        .map(i -> positions[i] - (i == 0 ? -1 : positions[i - 1]));
  }
}
