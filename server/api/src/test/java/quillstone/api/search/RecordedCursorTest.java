package quillstone.api.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;

/** During an upgrade, a client's next page may go to another release than its last. */
class RecordedCursorTest {
  @Test
  void aScoreCursorKeepsItsForm() {
    String recorded = "s1.9rH2XBKUIwY";
    var term = new Query.Term("body", "seal");
    var search =
        new Search(
            term, 20, List.of(new SortKey("_score", true)), null, 0, List.of(), Fetch.NOTHING);
    var statistics =
        new Statistics(Map.of("body", new Statistics.Field(9, 2_250)), Map.of(term, 3L));

    assertThat(ScoreCursor.write(search, statistics)).isEqualTo(recorded);
    assertThat(ScoreCursor.resume(search, recorded)).isEqualTo(search.scoredOn(statistics));
  }
}
