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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.SegmentView;
import quillstone.index.segment.TermCursor;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;

/** A rewrite that carries its largest source gives what one flush of the live documents would. */
class TermCarrierTest {
  private static final Mapping MAPPING = Mapping.DEFAULT;
  private static final int BODY = MAPPING.numberOf("body");
  private static final int DOCUMENTS = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(MAPPING);
  private final WriteBuffer live = new WriteBuffer(MAPPING, null);
  private int serial;

  @ParameterizedTest(name = "one in {0} dropped, and {1} of 3 shards")
  @CsvSource({"3000, 0", "40, 0", "2, 0", "40, 2"})
  void anErasureHasTheSameTermsPositionsAndPairs(int oneIn, int droppedShards) throws IOException {
    FieldIndex carried = write(List.of(segment(DOCUMENTS, oneIn, droppedShards, "w"))).field(BODY);

    List<String> described = describe(carried, commonIn(carried));
    assertThat(described).isEqualTo(describe(flushed(), commonIn(flushed())));
    assertThat(described)
        .anyMatch(line -> line.startsWith("pair"))
        .noneMatch(line -> line.contains("secret"));
  }

  @ParameterizedTest(name = "{0} others of up to {1} documents, whose words begin with {2}")
  @CsvSource({"1, 1, w", "1, 900, w", "5, 300, w", "2, 300, a", "2, 300, x"})
  void soHasOneThatTakesInOthersButItPairsNoNewWord(int count, int most, String initial)
      throws IOException {
    var sources = new ArrayList<SegmentView>();
    for (int i = 0; i < count; i++) {
      sources.add(segment(random.nextInt(most / 2, most) + 1, 10, 0, initial));
    }
    SegmentView largest = segment(DOCUMENTS, 10, 0, "w");
    sources.add(count / 2, largest);

    FieldIndex spliced = write(sources).field(BODY);

    var expected = new ArrayList<>(commonIn(flushed()));
    expected.retainAll(commonIn(largest.segment().field(BODY)));
    assertThat(commonIn(spliced)).isNotEmpty().isEqualTo(expected);
    assertThat(describe(spliced, expected)).isEqualTo(describe(flushed(), expected));
  }

  @Test
  void aWordThatHasBecomeFarMoreCommonGetsItsPairsInTheNextMerge() throws IOException {
    WrittenSegment grown =
        write(List.of(segment(DOCUMENTS, 40, 0, "w"), segment(DOCUMENTS / 2, 40, 0, "x")));
    assertThat(commonIn(grown.field(BODY))).doesNotContain("x1");

    var sources = List.of(new SegmentView(grown, Deletions.NONE), segment(10, 40, 0, "w"));

    assertThat(commonIn(write(sources).field(BODY))).contains("x1").isEqualTo(commonIn(flushed()));
  }

  /** All are equally long, so that every segment of them has the same scale of impacts. */
  private SegmentView segment(int size, int deadOneIn, int droppedShards, String initial)
      throws IOException {
    var buffer = new WriteBuffer(MAPPING, null);
    for (int i = 0; i < size; i++) {
      boolean secret = i % 50 == 49;
      boolean dead =
          secret || (i > 0 && random.nextInt(deadOneIn) == 0) || (droppedShards > 0 && i % 3 != 1);
      int vocabulary = i % 7 == 0 ? 2 : 5_000;
      String text =
          random
              .doubles(120)
              .mapToObj(
                  draw ->
                      secret && draw > 0.5 ? "secret" : initial + (int) Math.pow(vocabulary, draw))
              .collect(Collectors.joining(" "));
      var key = new Key(i % 3, Integer.reverse(serial++) + (dead ? "!" : ""));
      byte[] source = ("{\"body\":\"" + text + "\"}").getBytes(UTF_8);
      buffer.add(key, analyzer.analyze(source));
      if (!dead) {
        live.add(key, analyzer.analyze(source));
      }
    }
    WrittenSegment written = write(List.of(new SegmentView(buffer.snapshot(), Deletions.NONE)));
    var dead = new BitSet();
    for (int doc = 0; doc < size; doc++) {
      dead.set(doc, new String(written.id(doc), UTF_8).endsWith("!"));
    }
    return new SegmentView(written, Deletions.of(dead));
  }

  private FieldIndex flushed() throws IOException {
    return write(List.of(new SegmentView(live.snapshot(), Deletions.NONE))).field(BODY);
  }

  private static List<String> commonIn(FieldIndex field) {
    var common = new ArrayList<String>();
    for (TermCursor terms = field.sortedTerms(); terms.next(); ) {
      if (field.isCommon(terms.postings())) {
        common.add(terms.term().utf8ToString());
      }
    }
    return common;
  }

  private static WrittenSegment write(List<SegmentView> sources) throws IOException {
    var bytes = new ByteArrayOutputStream();
    SegmentWriter.write(MAPPING, new DocOrder(sources, _ -> true).sortedFor(MAPPING), bytes);
    return new WrittenSegment(MAPPING, Section.of(MemorySegment.ofArray(bytes.toByteArray())));
  }

  private static List<String> describe(FieldIndex field, List<String> paired) {
    var lines = new ArrayList<String>();
    var common = new ArrayList<Postings>();
    for (TermCursor terms = field.sortedTerms(); terms.next(); ) {
      Postings list = terms.postings();
      lines.add(terms.term().utf8ToString() + describe(list));
      Positions reader = list.positions();
      for (int rank = 0; rank < list.size(); rank++) {
        int[] positions = new int[reader.seek(rank)];
        reader.read(positions.length, positions, 0);
        lines.add(Arrays.toString(positions));
      }
      if (paired.contains(terms.term().utf8ToString())) {
        common.add(list);
      }
    }
    for (Postings first : common) {
      for (Postings second : common) {
        Postings pair = field.pair(first, second);
        lines.add(pair == null ? "none" : "pair" + describe(pair));
      }
    }
    return lines;
  }

  private static String describe(Postings list) {
    int[] docs = new int[2 * DOCUMENTS];
    list.readDocs(docs);
    int[] impacts = IntStream.range(0, list.size()).toArray();
    list.toImpacts(impacts, impacts.length);
    return Arrays.toString(Arrays.copyOf(docs, list.size())) + Arrays.toString(impacts);
  }
}
