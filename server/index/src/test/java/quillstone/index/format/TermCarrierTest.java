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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.index.segment.TermCursor;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;

/** A rewrite that only drops documents gives what a merge of the others would. */
class TermCarrierTest {
  private static final Mapping MAPPING = Mapping.DEFAULT;
  private static final int DOCUMENTS = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "one in {0} dropped, and {1} of 3 shards")
  @CsvSource({"3000, 0", "40, 0", "2, 0", "40, 2"})
  void itHasTheSameTermsPositionsAndPairs(int oneIn, int droppedShards) throws IOException {
    WrittenSegment old = write(List.of(new SegmentView(documents(), Deletions.NONE)));
    var dead = new BitSet();
    for (int doc = 0; doc < old.size(); doc++) {
      boolean secret = new String(old.id(doc), UTF_8).startsWith("secret");
      dead.set(
          doc, secret || random.nextInt(oneIn) == 0 || (droppedShards > 0 && old.shard(doc) != 1));
    }
    var masked = new SegmentView(old, Deletions.of(dead));
    var empty = new SegmentView(new WriteBuffer(MAPPING, null).snapshot(), Deletions.NONE);

    int body = MAPPING.fields().stream().map(Mapping.Field::name).toList().indexOf("body");
    FieldIndex carried = write(List.of(masked)).field(body);
    FieldIndex merged = write(List.of(masked, empty)).field(body);

    List<String> described = describe(carried);
    assertThat(described).isEqualTo(describe(merged));
    assertThat(described)
        .anyMatch(line -> line.startsWith("pair"))
        .noneMatch(line -> line.contains("secret"));
  }

  /** All are equally long, so that every segment of them has the same scale of impacts. */
  private Segment documents() {
    var analyzer = new DocumentAnalyzer(MAPPING);
    var buffer = new WriteBuffer(MAPPING, null);
    for (int i = 0; i < DOCUMENTS; i++) {
      boolean secret = i % 50 == 0;
      int vocabulary = i % 7 == 0 ? 2 : 5_000;
      String text =
          random
              .doubles(120)
              .mapToObj(
                  draw -> secret && draw > 0.5 ? "secret" : "w" + (int) Math.pow(vocabulary, draw))
              .collect(Collectors.joining(" "));
      buffer.add(
          new Key(i % 3, (secret ? "secret" : "d") + i),
          analyzer.analyze(("{\"body\":\"" + text + "\"}").getBytes(UTF_8)));
    }
    return buffer.snapshot();
  }

  private static WrittenSegment write(List<SegmentView> sources) throws IOException {
    var bytes = new ByteArrayOutputStream();
    SegmentWriter.write(MAPPING, new DocOrder(sources, _ -> true).sortedFor(MAPPING), bytes);
    return new WrittenSegment(MAPPING, Section.of(MemorySegment.ofArray(bytes.toByteArray())));
  }

  private static List<String> describe(FieldIndex field) {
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
      if (field.isCommon(list)) {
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
    int[] docs = new int[DOCUMENTS];
    list.readDocs(docs);
    int[] impacts = IntStream.range(0, list.size()).toArray();
    list.toImpacts(impacts, impacts.length);
    return Arrays.toString(Arrays.copyOf(docs, list.size())) + Arrays.toString(impacts);
  }
}
