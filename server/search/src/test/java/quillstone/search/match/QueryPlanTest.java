package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.search.TestSegments;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;
import quillstone.search.account.TooMuchWorkException;

class QueryPlanTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 1, Mapping.DEFAULT);

  private final TestSegments segments = new TestSegments(Mapping.DEFAULT);

  /** A thousand bitmaps of the segment are 5 MB, and one search may have 2 MiB. */
  @Test
  void anIdsClauseTakesNoRoomForOtherDocumentsAndASetOfTermsIsCharged() {
    segments.apply(IntStream.range(0, 40_000).mapToObj(QueryPlanTest::put).toList());
    segments.flush(0);
    List<String> kinds = IntStream.range(0, 9).mapToObj(Integer::toString).toList();

    assertThat(countAny(i -> new Query.Ids(List.of("d" + i)))).isEqualTo(1000);
    assertThat(countAny(i -> i == 0 ? new Query.Terms("kind", kinds) : new Query.MatchNone()))
        .isEqualTo(40_000);
    assertThatThrownBy(() -> countAny(_ -> new Query.Terms("kind", kinds)))
        .isInstanceOf(TooMuchWorkException.class);
  }

  private long countAny(IntFunction<Query> clause) {
    List<Query> clauses = IntStream.range(0, 1000).mapToObj(clause).toList();
    var query = new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
    try (var account = new SearchAccount(new SearchHeap(8 << 20), () -> false)) {
      var plan =
          new QueryPlan(
              COLLECTION, query, Statistics.NONE, (_, _) -> List.of(), account, () -> false);
      return new SegmentSearch(plan, segments.views().getFirst(), ShardSet.of(0)).count();
    }
  }

  private static Change put(int number) {
    var version = new Version(false, 0, new Stamp(1, number + 1, 0));
    return new Change(Key.of("d" + number, 1), version, "{\"kind\":\"1\"}".getBytes(UTF_8));
  }
}
