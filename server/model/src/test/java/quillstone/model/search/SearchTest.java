package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest {
  @ParameterizedTest(name = "{0} hits on {1} leaves")
  @CsvSource({"20,2", "10,2", "10,3", "20,10", "20,100", "100,30", "1000,2", "1,5"})
  void aLeafSeldomHoldsMoreThanItsLikelyWinnersAndSometimesNearlyAsMany(int limit, int leaves) {
    var random = new Random(1);
    int likely = Search.top(new Query.MatchAll(), limit, Fetch.SOURCE).likelyWinners(1.0 / leaves);
    int more = 0;
    int near = 0;
    for (int query = 0; query < 1000; query++) {
      int[] held = new int[leaves];
      random.ints(limit, 0, leaves).forEach(leaf -> held[leaf]++);
      int most = Arrays.stream(held).max().orElseThrow();
      more += most > likely ? 1 : 0;
      near += most >= likely - 1 ? 1 : 0;
    }
    assertThat(more).isLessThan(130);
    assertThat(near).isGreaterThan(50);
  }
}
