package quillstone.index.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.TestSegments;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class WrittenSegmentTest {
  private static final CollectionSpec COLLECTION = new CollectionSpec("test", 4, Mapping.DEFAULT);

  private final SplittableRandom random = new SplittableRandom(3);
  private final RandomCorpus corpus = new RandomCorpus(random, Mapping.DEFAULT, 4);
  private final TestSegments segments = new TestSegments(Mapping.DEFAULT);

  @Test
  void damageIsFoundBeforeItChangesAnAnswer() {
    segments.apply(corpus.add(6000));
    MemorySegment memory = TestSegments.write(Mapping.DEFAULT, segments.views());
    List<Query> queries =
        Stream.generate(new RandomQueries(random, corpus)::any).limit(30).toList();
    List<List<String>> right =
        queries.stream().map(query -> rank(COLLECTION, query, memory)).toList();
    int refused = 0;
    int answered = 0;
    for (long at = 0; at + 512 < memory.byteSize(); at += random.nextInt(8192)) {
      invert(memory.asSlice(at, 512));
      for (int i = 0; i < queries.size(); i++) {
        try {
          assertThat(rank(COLLECTION, queries.get(i), memory)).isEqualTo(right.get(i));
          answered++;
        } catch (CorruptSectionException _) {
          refused++;
        }
      }
      invert(memory.asSlice(at, 512));
    }
    assertThat(refused).isPositive();
    assertThat(answered).as("postings are checked only when they are used").isPositive();
  }

  @Test
  void aSectionThatIsCutShortOrDamagedAtItsEndIsRefused() {
    segments.apply(corpus.add(100));
    MemorySegment memory = TestSegments.write(Mapping.DEFAULT, segments.views());
    for (long size : List.of(0L, 7L, memory.byteSize() / 2, memory.byteSize() - 1)) {
      assertThatThrownBy(() -> open(COLLECTION, memory.asSlice(0, size)))
          .isInstanceOf(CorruptSectionException.class);
    }
    for (long at = memory.byteSize() - 40; at < memory.byteSize(); at++) {
      invert(memory.asSlice(at, 1));
      assertThatThrownBy(() -> open(COLLECTION, memory))
          .isInstanceOf(CorruptSectionException.class);
      invert(memory.asSlice(at, 1));
    }
  }

  @Test
  void nothingOfADeadDocumentIsWrittenAgain() {
    String sealed = "{\"body\":\"sealed order\",\"kind\":\"juvenile\"}";
    segments.apply(IntStream.range(0, 50).mapToObj(i -> put("minor-" + i, sealed)).toList());
    segments.apply(List.of(put("open", "{\"body\":\"public order\"}")));
    segments.flush(0);
    segments.apply(IntStream.range(0, 50).mapToObj(i -> put("minor-" + i, "")).toList());

    MemorySegment memory = TestSegments.write(Mapping.DEFAULT, segments.views());

    assertThat(new String(memory.toArray(ValueLayout.JAVA_BYTE), ISO_8859_1))
        .contains("public", "order", "open")
        .doesNotContain("sealed", "juvenile", "minor");
  }

  @Test
  void aSegmentOpensAndMergesUnderAMappingThatHasGrown() {
    segments.apply(List.of(put("old", "{\"title\":\"order\",\"pages\":3}")));
    MemorySegment old = TestSegments.write(Mapping.DEFAULT, segments.views());
    var grown =
        new CollectionSpec("test", 4, new Mapping(RandomCorpus.RICH_MAPPING.fields(), 1.2f, 0.75f));
    var later = new TestSegments(grown.mapping());
    later.apply(List.of(put("new", "{\"title\":\"order\",\"pages\":3}")));
    var both = List.of(open(grown, old), later.views().getFirst());
    MemorySegment merged = TestSegments.write(grown.mapping(), both);

    var pages = new Query.Range("pages", 0, 9);
    assertThat(TestSegments.rank(grown, pages, both)).containsExactly("new 1.0");
    assertThat(rank(grown, pages, merged)).containsExactly("new 1.0");
    assertThat(rank(grown, new Query.Term("title", "order"), merged)).hasSize(2);
    assertThatThrownBy(() -> open(COLLECTION, merged)).hasMessageContaining("[body.english]");
  }

  @Test
  void aFlushWritesTheSameBytesAsAMergeOfTheSameDocuments() {
    segments.apply(corpus.add(3000));
    SegmentView buffer = segments.views().getFirst();
    SegmentView written = open(COLLECTION, TestSegments.write(Mapping.DEFAULT, List.of(buffer)));
    for (int doc = 0; doc < 3000; doc += 1 + random.nextInt(20)) {
      Segment from = buffer.segment();
      buffer = buffer.without(doc);
      written = written.without(written.segment().find(from.shard(doc), from.id(doc)));
    }
    SegmentView empty = open(COLLECTION, TestSegments.write(Mapping.DEFAULT, List.of()));

    MemorySegment flushed = TestSegments.write(Mapping.DEFAULT, List.of(buffer));

    assertThat(TestSegments.write(Mapping.DEFAULT, List.of(buffer, empty)).mismatch(flushed))
        .as("from the buffer's lists")
        .isEqualTo(-1);
    assertThat(TestSegments.write(Mapping.DEFAULT, inThirds(written)).mismatch(flushed))
        .as("from a written segment's lists and positions")
        .isEqualTo(-1);

    // Alone it is only renumbered, and keeps its scale of impacts and its choice of pairs.
    MemorySegment renumbered = TestSegments.write(Mapping.DEFAULT, List.of(written));
    List<SegmentView> again = inThirds(open(COLLECTION, renumbered));
    assertThat(TestSegments.write(Mapping.DEFAULT, again).mismatch(flushed))
        .as("from renumbered lists and positions")
        .isEqualTo(-1);
    int hits = 0;
    var queries = new RandomQueries(random, corpus);
    for (int i = 0; i < 400; i++) {
      Query query = queries.any();
      List<String> expected = rank(COLLECTION, query, flushed);
      assertThat(rank(COLLECTION, query, renumbered)).as("%s", query).isEqualTo(expected);
      hits += expected.size();
    }
    assertThat(hits).isGreaterThan(400);
  }

  /**
   * Each dropped document is as long as a kept one and has most of its words, so the scale and the
   * common words that a renumbering keeps are those that a flush chooses.
   */
  @Test
  void aRenumberedSegmentHasTheBytesOfOneThatNeverHadTheDroppedDocuments() {
    var innocent = new TestSegments(Mapping.DEFAULT);
    for (int i = 0; i < 1500; i++) {
      var words = new ArrayList<String>();
      random.doubles(10 + i % 90).forEach(each -> words.add("w" + (int) Math.pow(3000, each)));
      List<Change> kept = List.of(put("d" + i, sourceOf(words, "public", 2001)));
      innocent.apply(kept);
      segments.apply(kept);
      words.set(0, "sealed");
      words.set(words.size() - 1, "minor" + i);
      segments.apply(List.of(put("d" + i + "x", sourceOf(words.reversed(), "juvenile", 1999))));
    }
    SegmentView all = open(COLLECTION, TestSegments.write(Mapping.DEFAULT, segments.views()));
    for (int doc = 0; doc < all.segment().size(); doc++) {
      all = new String(all.segment().id(doc), UTF_8).endsWith("x") ? all.without(doc) : all;
    }

    MemorySegment renumbered = TestSegments.write(Mapping.DEFAULT, List.of(all));

    MemorySegment flushed = TestSegments.write(Mapping.DEFAULT, innocent.views());
    assertThat(renumbered.mismatch(flushed)).isEqualTo(-1);
  }

  @Test
  void aSegmentMayBeEmpty() {
    MemorySegment memory = TestSegments.write(Mapping.DEFAULT, segments.views());

    assertThat(rank(COLLECTION, new Query.MatchAll(), memory)).isEmpty();
  }

  /** None has most of the documents, so a rewrite merges them all and carries none. */
  private static List<SegmentView> inThirds(SegmentView whole) {
    var thirds = new ArrayList<SegmentView>();
    for (int third = 0; third < 3; third++) {
      SegmentView part = whole;
      for (int doc = 0; doc < whole.segment().size(); doc++) {
        part = doc % 3 == third || whole.deletions().contains(doc) ? part : part.without(doc);
      }
      thirds.add(part);
    }
    return thirds;
  }

  private static String sourceOf(List<String> words, String kind, int year) {
    return "{\"title\":\"%s\",\"body\":\"%s\",\"kind\":\"%s\",\"published\":\"%d-01-01\"}"
        .formatted(String.join(" ", words.subList(0, 5)), String.join(" ", words), kind, year);
  }

  private static Change put(String id, String source) {
    return new Change(Key.of(id, COLLECTION.shardCount()), Version.NONE, source.getBytes(UTF_8));
  }

  private static SegmentView open(CollectionSpec collection, MemorySegment memory) {
    return new SegmentView(
        new WrittenSegment(collection.mapping(), Section.of(memory)), Deletions.NONE);
  }

  private static List<String> rank(CollectionSpec collection, Query query, MemorySegment memory) {
    return TestSegments.rank(collection, query, List.of(open(collection, memory)));
  }

  private static void invert(MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); at++) {
      bytes.set(ValueLayout.JAVA_BYTE, at, (byte) ~bytes.get(ValueLayout.JAVA_BYTE, at));
    }
  }
}
