package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.query.QueryParser;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.NewFields;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordPattern;

class UpgradingSearchesTest {
  private static final Mapping MAPPING = Mapping.DEFAULT;
  private static final Search ALL = Search.top(new Query.MatchAll(), 1, Fetch.NOTHING);
  private static final String BY_PATTERN = "{'multi_match': {'query': 'secret', 'fields': 'b*'}}";

  private final List<Search> sent = new ArrayList<>();
  private CompletableFuture<Mapping> latest = completedFuture(MAPPING);
  private int version = 8;

  /** The index's only term at each search. The last one stays. */
  private List<String> spellings = List.of("jansen");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'multi_match': {'query': 'jansen', 'fuzziness': 1}}",
        "{'intervals': {'body': {'fuzzy': {'term': 'jansen'}}}}",
        "{'span_first': {'end': 1, 'match': {'span_multi': {'match': {'fuzzy': {'body': 'jansen'}}}}}}",
        "{'match_phrase_prefix': {'body': {'query': 'sealed 2024', 'slop': 1}}}"
      })
  void anEarlierNodeIsSentAFilterThatItCanRunAndThatRestsOnNoList(String excluded) {
    assertThat(run(excluding(excluded))).isInstanceOf(Answer.Found.class);

    assertThat(sent).hasSize(1);
    assertThat(sent.toString()).doesNotContain("Fuzzy", "LaterFields");
    assertThat(DraftResolver.patternsOf(DraftResolver.draftsOf(sent.getFirst()))).isEmpty();
  }

  @Test
  void aFilterWithTooLongAFuzzyWordIsRefused() {
    Answer answer = run(excluding("{'fuzzy': {'body': '%s'}}".formatted("jansen".repeat(6))));

    assertThat(answer.toString()).contains("upgrade every node first");
    assertThat(sent).isEmpty();
  }

  @Test
  void anAnswerIsOutdatedByAFieldThatItsSearchWouldHaveUsed() {
    latest = completedFuture(withAdded("brief"));

    assertThat(run(excluding(BY_PATTERN))).isEqualTo(Answer.Rejected.OUTDATED);
    assertThat(run(ALL.unlessOutdatedBy(new NewFields(0, List.of("*")))))
        .isEqualTo(Answer.Rejected.OUTDATED);
    assertThat(run(ALL.unlessOutdatedBy(new NewFields(0, List.of("note*")))))
        .isInstanceOf(Answer.Found.class);
  }

  @Test
  void withoutControllersAFilterThatExcludesByAPatternShowsNothing() {
    latest = CompletableFuture.failedFuture(new TimeoutException());

    assertThat(run(excluding(BY_PATTERN))).isInstanceOf(Answer.Overloaded.class);
    assertThat(run(excluding("{'term': {'body': 'secret'}}"))).isInstanceOf(Answer.Found.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerIsOutdatedByASpellingThatItsListLacked(boolean inProximity) {
    Query fuzzy =
        new Query.Draft(new QueryDraft.Variants(new WordPattern("body", "jansen", 1, 0, true, 50)));
    if (inProximity) {
      var near = new Query.Proximity("body", new ProximityRule.Word(fuzzy), false, 0);
      fuzzy = new Query.Draft(new QueryDraft.OpenProximity(near));
    }
    spellings = List.of("janse", "jansem");

    assertThat(run(ALL.matching(fuzzy))).isEqualTo(Answer.Rejected.OUTDATED);
    assertThat(run(ALL.matching(fuzzy))).isInstanceOf(Answer.Found.class);
  }

  @Test
  void theOrderOfSnippetsIsRefusedBesideNodesThatIgnoreIt() {
    var bestFirst =
        new Fetch.Highlight("body", 9, 2, "", "", false, 0, null, false, List.of(), true);
    Search search = ALL.fetching(Fetch.NOTHING.withHighlights(List.of(bestFirst)));

    assertThat(run(search)).isInstanceOf(Answer.Found.class);
    version = 7;
    assertThat(run(search).toString()).contains("upgrade every node first");
  }

  private static Mapping withAdded(String name) {
    return new Mapping(
        MAPPING.fields(), 1, 1, List.of(), false, List.of(), "", List.of(name), null, List.of());
  }

  private static Search excluding(String clause) {
    String filter = ("{'bool': {'must_not': " + clause + "}}").replace('\'', '"');
    return ALL.matching(new QueryParser(MAPPING, 0).limited(new Query.MatchAll(), filter));
  }

  private Answer run(Search search) {
    var shards = new OlderShards();
    var checks = new UpgradeChecks(shards, _ -> latest, () -> 0);
    return new UpgradingSearches(shards, MAPPING, () -> version, checks)
        .search(search, false, 1)
        .join();
  }

  private final class OlderShards implements Searches {
    @Override
    public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
      var term = new Query.Term("body", spellings.get(Math.min(sent.size(), spellings.size() - 1)));
      sent.add(search);
      var resolver = new DraftResolver(Statistics.NONE, new Statistics(Map.of(), Map.of(term, 1L)));
      var _ = resolver.resolve(search);
      var whole = new Coverage(1, ShardSet.range(0, 1));
      return completedFuture(
          new Answer.Found(Finding.Ranked.of(List.of()), whole, resolver.statistics(), 0));
    }

    @Override
    public Gate gate() {
      throw new UnsupportedOperationException();
    }
  }
}
