package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.query.QueryParser;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

class UpgradingSearchesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'multi_match': {'query': 'jansen', 'fuzziness': 1}}",
        "{'intervals': {'body': {'fuzzy': {'term': 'jansen'}}}}"
      })
  void anEarlierNodeIsSentAFilterThatItCanRun(String excluded) {
    String filter = ("{'bool': {'must_not': " + excluded + "}}").replace('\'', '"');
    Query whole = new QueryParser(Mapping.DEFAULT, 0).limited(new Query.MatchAll(), filter);

    Search listed = UpgradingSearches.withLists(Search.top(whole, 1, Fetch.NOTHING));

    assertThat(whole.toString()).contains("Fuzzy");
    assertThat(listed.query().toString()).doesNotContain("Fuzzy", "LaterFields");
    assertThat(DraftResolver.expansionOf(DraftResolver.draftsOf(listed)).patterns())
        .isNotEmpty()
        .allMatch(pattern -> pattern.text().equals("jansen"));
  }
}
