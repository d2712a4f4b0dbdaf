package quillstone.api.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.api.input.Options;
import quillstone.api.query.LikenessSource;
import quillstone.api.query.RegularExpressions;
import quillstone.http.Parameters;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

class SearchParserTest {
  private static final Mapping MAPPING =
      new Mapping(List.of(Mapping.Field.of("release", Mapping.Type.DATE)), 1.2f, 0.75f);
  private static final String RELEASED = "{\"range\":{\"release\":{\"lte\":\"now/y\"}}}";
  private static final WalkTarget TARGET =
      new WalkTarget("public", 0, false, false, List.of(), 0, true);
  private static final long FAR_AHEAD = Instant.parse("2999-01-01T00:00:00Z").toEpochMilli();

  @Test
  void theTimeInAWalksIdDoesNotMoveAnEmbargo() {
    var scroll =
        new ScrollId(TARGET, Map.of(), new byte[0], FAR_AHEAD, new byte[0], 0, true, 0, 0, null);

    assertThat(List.of(underEmbargo(pitAt(FAR_AHEAD, ""), null), underEmbargo("{}", scroll)))
        .containsOnly(underEmbargo("{}", null));
  }

  @Test
  void theClientsOwnQueryStillGoesByIt() {
    String query = ",\"query\":" + RELEASED;

    assertThat(underEmbargo(pitAt(FAR_AHEAD, query), null))
        .isNotEqualTo(underEmbargo(pitAt(0, query), null));
  }

  @Test
  void aSearchWeighsAsMuchAsTheDateListsThatItsFiltersHold() {
    String filters = "{'f':{'filters':{'filters':%s},'aggs':%s}}";
    List<String> all = Collections.nCopies(10, "{'match_all':{}}");
    String days = "{'days':{'terms':{'field':'release','include':%s}}}".formatted(numbers(1_300));

    assertThat(
            weightOf("{'aggs':%s}".formatted(filters.formatted(all, filters.formatted(all, days)))))
        .isGreaterThan(10L * 10 * 1_300 * 100);
  }

  @Test
  void oneTopHitsWeighsAboutOneMoreSearch() {
    String query = "'query':{'terms':{'release':%s}}".formatted(numbers(1_000));

    assertThat(weightOf("{%s,'aggs':{'best':{'top_hits':{'size':1}}}}".formatted(query)))
        .isLessThan(3 * weightOf("{" + query + "}"));
  }

  private static String pitAt(long millis, String rest) {
    return "{\"pit\":{\"id\":\"%s\"}%s}".formatted(new PitId(TARGET, millis).text(), rest);
  }

  private static long weightOf(String body) {
    return parse(body.replace('\'', '"'), null).weight();
  }

  private static String numbers(int count) {
    return IntStream.range(0, count).boxed().toList().toString();
  }

  private static Query underEmbargo(String body, @Nullable ScrollId scroll) {
    return parse(body, scroll).search().query();
  }

  private static SearchRequest parse(String body, @Nullable ScrollId scroll) {
    return new SearchParser(
            () -> List.of("archive"),
            MAPPING,
            RELEASED,
            false,
            new RegularExpressions(),
            LikenessSource.NOTHING)
        .search(
            new Parameters(Map.of()),
            Options.parse("search", body.getBytes(UTF_8)),
            SearchDefaults.STANDARD.forSearch(),
            scroll);
  }
}
