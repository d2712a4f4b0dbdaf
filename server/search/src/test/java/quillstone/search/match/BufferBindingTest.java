package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;

/** A load's buffer builds a word's postings at each look-up, so a search must poll in between. */
class BufferBindingTest {
  private static final List<String> WORDS = IntStream.range(0, 8).mapToObj(i -> "w" + i).toList();

  static Stream<Query> queries() {
    List<Query> terms = WORDS.stream().<Query>map(word -> new Query.Term("body", word)).toList();
    List<ProximityRule> row = terms.stream().<ProximityRule>map(ProximityRule.Word::new).toList();
    return Stream.of(
        new Query.Phrase("body", WORDS, IntStream.range(0, 8).boxed().toList(), 0),
        new Query.Bool(terms, List.of(), List.of(), List.of(), 0),
        new Query.Wildcard("body", "w*"),
        new Query.Proximity(
            "body", new ProximityRule.Near(row, ProximityRule.Order.ORDERED, 1), false, 0));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aSearchIsAskedWhetherToStopAfterEachFrequentWord(Query query) {
    var buffer = WriteBuffer.forLoad(Mapping.DEFAULT, null);
    String text = (String.join(" ", WORDS) + " ").repeat(70_000);
    byte[] source = ("{\"body\": \"" + text + "\"}").getBytes(UTF_8);
    buffer.add(Key.of("long", 1), new DocumentAnalyzer(Mapping.DEFAULT).analyze(source));
    var polls = new AtomicInteger();

    try (var account =
        new SearchAccount(SearchHeap.ofProcess(), () -> polls.incrementAndGet() < 0)) {
      var plan =
          new QueryPlan(
              new CollectionSpec("archive", 1, Mapping.DEFAULT),
              query,
              Statistics.NONE,
              (_, _) -> List.of(),
              account,
              () -> false);
      var view = new SegmentView(buffer.snapshot(), Deletions.NONE);
      var _ = new SegmentSearch(plan, view, ShardSet.range(0, 1));
    }

    assertThat(polls).hasValueGreaterThanOrEqualTo(WORDS.size());
  }
}
