package quillstone.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;

/** Zones leave every document that has a value in a range, and few others. */
class ZonesTest {
  private static final int ZONE_DOCS = 4;

  @ParameterizedTest(name = "{0} documents, {1} values")
  @CsvSource({"5, 2", "256, 1000", "4000, 5", "40000, 1000000"})
  void ofShardsThatAreEachInOrder(int documents, int values) throws IOException {
    var random = new SplittableRandom(documents);
    long[] column = random.longs(documents, -values, values).toArray();
    for (int from = 0; from < documents; from += 1000) {
      Arrays.sort(column, from, Math.min(documents, from + 1000));
    }
    Zones zones = zonesOf(column);
    for (int trial = 0; trial < 100; trial++) {
      int edges = Math.min(documents + 1, 2 << random.nextInt(7)) & -2;
      int[] ranges = random.ints(0, documents + 1).distinct().limit(edges).sorted().toArray();
      long min = trial % 10 == 0 ? Long.MIN_VALUE : random.nextLong(-values - 1, values + 1);
      long max = Math.max(-values, min) + random.nextLong(1 + (values >> random.nextInt(8)));

      int[] left = zones.narrow(ranges, min, max);

      assertThat(left).isSorted().doesNotHaveDuplicates();
      BitSet kept = setOf(left);
      BitSet wanted = setOf(ranges);
      assertThat(kept.stream().filter(doc -> !wanted.get(doc))).isEmpty();
      IntStream.range(0, documents)
          .filter(doc -> column[doc] < min || column[doc] > max)
          .forEach(wanted::clear);
      assertThat(wanted.stream().filter(doc -> !kept.get(doc))).isEmpty();
      assertThat(kept.cardinality()).isLessThan(wanted.cardinality() + documents / 50 + 10);
    }
  }

  private static BitSet setOf(int[] ranges) {
    var set = new BitSet();
    for (int i = 0; i < ranges.length; i += 2) {
      set.set(ranges[i], ranges[i + 1]);
    }
    return set;
  }

  private static Zones zonesOf(long[] column) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new SectionOutput(bytes);
    long root = out.position();
    Zones.write(IntStream.rangeClosed(0, column.length).toArray(), i -> column[i], ZONE_DOCS, out);
    out.finish(root);
    var section = Section.of(MemorySegment.ofArray(bytes.toByteArray()));
    section.pin(root, section.size());
    return new Zones(new SectionInput(section, root));
  }
}
