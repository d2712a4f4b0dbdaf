package quillstone.index.buffer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.TestSegments;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

class WriteBufferTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("test", 4, RandomCorpus.RICH_MAPPING);

  private record Observation(Query query, List<SegmentView> views, List<String> hits) {}

  @ParameterizedTest(name = "for a load: {0}")
  @ValueSource(booleans = {false, true})
  void anEmptyBufferTakesValuesWithoutAWord(boolean forLoad) {
    var buffer =
        forLoad
            ? WriteBuffer.forLoad(Mapping.DEFAULT, null)
            : new WriteBuffer(Mapping.DEFAULT, null);
    byte[] source = "{\"title\":[\"-\",\"-\"]}".getBytes(UTF_8);

    buffer.add(new Key(0, "odd"), new DocumentAnalyzer(Mapping.DEFAULT).analyze(source));

    assertThat(buffer.snapshot().find(0, "odd".getBytes(UTF_8))).isZero();
  }

  @ParameterizedTest(name = "for a load: {0}")
  @ValueSource(booleans = {false, true})
  void aSnapshotAnswersAlikeDuringWritesAndAfterThem(boolean forLoad) {
    var random = new SplittableRandom(5);
    var corpus = new RandomCorpus(random, COLLECTION.mapping(), COLLECTION.shardCount());
    List<Change> changes = corpus.churn(20_000);
    List<Query> queries =
        Stream.generate(new RandomQueries(random, corpus)::any).limit(500).toList();
    var segments = new TestSegments(COLLECTION.mapping());
    if (forLoad) {
      segments.flush(0);
    }
    var published = new AtomicReference<>(segments.views());
    var writes =
        CompletableFuture.runAsync(
            () -> {
              for (Change change : changes) {
                segments.apply(List.of(change));
                published.set(segments.views());
              }
            });
    var observations = new ArrayList<Observation>();
    for (Query query : queries) {
      List<SegmentView> views = published.get();
      observations.add(new Observation(query, views, TestSegments.rank(COLLECTION, query, views)));
    }
    writes.join();

    for (Observation seen : observations) {
      assertThat(TestSegments.rank(COLLECTION, seen.query, seen.views)).isEqualTo(seen.hits);
    }
  }
}
