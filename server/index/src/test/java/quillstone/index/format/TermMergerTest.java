package quillstone.index.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;

/** A merge writes the very bytes that one flush of its live documents would. */
class TermMergerTest {
  private static final Mapping MAPPING = Mapping.DEFAULT;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(MAPPING);

  @ParameterizedTest(name = "{0} sources, in the order of the result: {1}")
  @CsvSource({"2, true", "9, true", "3, false"})
  void itEqualsAFlush(int count, boolean sorted) throws IOException {
    var whole = new WriteBuffer(MAPPING, null);
    var sources = new ArrayList<SegmentView>();
    for (int source = 0, number = 0; source < count; source++) {
      var part = new WriteBuffer(MAPPING, null);
      for (int left = source == 0 ? 3_000 : random.nextInt(1, 400); left > 0; left--, number++) {
        boolean live = random.nextInt(10) > 0 && (number < 1_000 || number > 1_400);
        var key = new Key(number % 3, number + (live ? "" : "!"));
        byte[] text = document();
        part.add(key, analyzer.analyze(text));
        if (live) {
          whole.add(key, analyzer.analyze(text));
        }
      }
      sources.add(masked(write(viewOf(part), sorted)));
    }

    assertThat(Arrays.mismatch(write(sources, true), write(viewOf(whole), true))).isEqualTo(-1);
  }

  /**
   * Some words are repeated thousands of times, and some keywords differ only far from their start.
   */
  private byte[] document() {
    int vocabulary = random.nextInt(20) == 0 ? 3 : 20_000;
    String body =
        random
            .doubles(random.nextInt(300) == 0 ? 40_000 : random.nextInt(60))
            .mapToInt(draw -> (int) Math.pow(vocabulary, draw))
            .mapToObj(word -> "w".repeat(1 + word % 9) + word)
            .collect(Collectors.joining(" "));
    String source =
        "s".repeat(10 * random.nextInt(9))
            + random.nextInt(5)
            + "\\u0000".repeat(random.nextInt(4));
    return """
        {"body":"%s","kind":"k%d","source":"%s"}"""
        .formatted(body, random.nextInt(3), source)
        .getBytes(UTF_8);
  }

  private static List<SegmentView> viewOf(WriteBuffer buffer) {
    return List.of(new SegmentView(buffer.snapshot(), Deletions.NONE));
  }

  private static SegmentView masked(byte[] section) {
    var segment = new WrittenSegment(MAPPING, Section.of(MemorySegment.ofArray(section)));
    var dead = new BitSet();
    for (int doc = 0; doc < segment.size(); doc++) {
      dead.set(doc, new String(segment.id(doc), UTF_8).endsWith("!"));
    }
    return new SegmentView(segment, Deletions.of(dead));
  }

  private static byte[] write(List<SegmentView> sources, boolean sorted) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var order = new DocOrder(sources, _ -> true);
    SegmentWriter.write(MAPPING, sorted ? order.sortedFor(MAPPING) : order, bytes);
    return bytes.toByteArray();
  }
}
