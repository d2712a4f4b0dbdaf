package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.TestSegments;

/**
 * A segment that f9b1651 wrote, with lists of every layout and with pairs, is read and rewritten.
 */
class OldestSegmentTest {
  private static final CollectionSpec COLLECTION = new CollectionSpec("test", 2, Mapping.DEFAULT);
  private static final int DOCUMENTS = 1500;

  @Test
  void itAnswersAsANewOneDoesBeforeAndAfterItsRewrite() throws IOException {
    WrittenSegment old;
    try (var in = new GZIPInputStream(getClass().getResourceAsStream("version-4.index.gz"))) {
      old = open(MemorySegment.ofArray(in.readAllBytes()));
    }
    WrittenSegment rewritten = open(TestSegments.write(Mapping.DEFAULT, viewOf(old)));
    assertThat(old.isOutdated()).isTrue();
    assertThat(rewritten.isOutdated()).isFalse();
    var buffered = new TestSegments(Mapping.DEFAULT);
    buffered.apply(IntStream.range(0, DOCUMENTS).mapToObj(OldestSegmentTest::document).toList());

    for (int n = 0; n < DOCUMENTS; n += 97) {
      for (Query query : queriesFor(n)) {
        List<String> expected = TestSegments.rank(COLLECTION, query, buffered.views());
        assertThat(expected).isNotEmpty();
        assertThat(TestSegments.rank(COLLECTION, query, viewOf(old))).isEqualTo(expected);
        assertThat(TestSegments.rank(COLLECTION, query, viewOf(rewritten))).isEqualTo(expected);
      }
    }
  }

  /** The stored segment has these same documents. */
  private static Change document(int n) {
    String source =
        "{\"body\":\"a%d b%d c%d d%d\",\"kind\":\"k%d\",\"published\":\"%d-01-01\"}"
            .formatted(n % 2, n % 3, n % 41, n % 500, n % 5, 1990 + n % 31);
    return new Change(COLLECTION.keyOf("d" + n), Version.NONE, source.getBytes(UTF_8));
  }

  private static List<Query> queriesFor(int n) {
    List<String> words = List.of("a" + n % 2, "b" + n % 3, "c" + n % 41, "d" + n % 500);
    List<Query> terms = words.stream().<Query>map(word -> new Query.Term("body", word)).toList();
    return List.of(
        new Query.Phrase("body", words.subList(0, 2), List.of(0, 1), 0),
        new Query.Phrase("body", words.subList(0, 3), List.of(0, 1, 2), 0),
        new Query.Ids(List.of("d" + n)),
        new Query.Bool(
            List.of(), terms, List.of(new Query.Term("kind", "k" + n % 5)), List.of(), 1));
  }

  private static WrittenSegment open(MemorySegment written) {
    return new WrittenSegment(Mapping.DEFAULT, Section.of(written));
  }

  private static List<SegmentView> viewOf(Segment segment) {
    return List.of(new SegmentView(segment, Deletions.NONE));
  }
}
