package quillstone.index.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.io.Section;
import quillstone.index.segment.Column;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.search.TestSegments;

/** Ranges of every length, on a column of several blocks, in windows that are full or sparse. */
class NumberRangeTest {
  private static final int DOCUMENTS = 140_000;
  private static final int VALUES = 5000;
  private static final Mapping MAPPING =
      new Mapping(List.of(Mapping.Field.of("pages", Mapping.Type.LONG)), 1.2f, 0.75f);

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[][] values = new long[DOCUMENTS][];

  @Test
  void aRangeHasExactlyTheDocumentsWithAValueInIt() {
    Column column = write();
    for (int round = 0; round < 1000; round++) {
      long min = number() - 1;
      long max = min + random.nextInt(1 << random.nextInt(14));
      IntPredicate fits = doc -> fits(values[doc], min, max);
      NumberRange range = column.range(min, max);
      DocWindow among = window();
      DocWindow expected = copyOf(among);
      expected.retainIf(fits);

      DocWindow retained = copyOf(among);
      range.retain(retained);
      DocWindow narrowed = copyOf(among);
      range.narrow(narrowed);
      narrowed.retainIf(fits);
      var collected = new DocWindow(among.from(), among.to());
      range.collect(among, collected);
      collected.retainAll(among);

      for (DocWindow found : List.of(retained, narrowed, collected)) {
        assertThat(Arrays.mismatch(found.bits(), expected.bits()))
            .as("the first wrong word, from %d to %d", min, max)
            .isEqualTo(-1);
      }
      assertThat(range.estimate() > 0 || expected.isEmpty()).isTrue();
    }
  }

  private Column write() {
    var buffer = new WriteBuffer(MAPPING, null);
    var analyzer = new DocumentAnalyzer(MAPPING);
    for (int doc = 0; doc < DOCUMENTS; doc++) {
      int count = random.nextInt(20) == 0 ? random.nextInt(4) : 1;
      values[doc] = IntStream.range(0, count).mapToLong(_ -> number()).toArray();
      byte[] source = ("{\"pages\":" + Arrays.toString(values[doc]) + "}").getBytes(UTF_8);
      buffer.add(Key.of("d" + (1_000_000 + doc), 1), analyzer.analyze(source));
    }
    var view = new SegmentView(buffer.snapshot(), Deletions.NONE);
    var segment =
        new WrittenSegment(MAPPING, Section.of(TestSegments.write(MAPPING, List.of(view))));
    return requireNonNull(segment.field(0)).column();
  }

  /** The low ones fill whole parts, and so does one in the middle. */
  private long number() {
    return random.nextInt(10) == 0 ? 700 : (long) Math.pow(VALUES, random.nextDouble());
  }

  private DocWindow window() {
    int from = random.nextInt(DOCUMENTS);
    int to =
        Math.min(DOCUMENTS, from + 1 + random.nextInt(DocWindow.MAX_DOCS >> random.nextInt(4)));
    var window = new DocWindow(from, to);
    int mostApart = 1 << random.nextInt(8);
    for (int doc = from; doc < to; doc += 1 + random.nextInt(mostApart)) {
      window.add(doc);
    }
    return window;
  }

  private static DocWindow copyOf(DocWindow window) {
    var copy = new DocWindow(window.from(), window.to());
    copy.addAll(window);
    return copy;
  }

  private static boolean fits(long[] numbers, long min, long max) {
    for (long number : numbers) {
      if (min <= number && number <= max) {
        return true;
      }
    }
    return false;
  }
}
