package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FindingTest {
  private static final HitOrder ORDER = new HitOrder(List.of());

  @Test
  void mergingPartsOfAnySizesGivesTheBestOfAllTheirHits() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      int limit = random.nextInt(25);
      var search = Search.top(new Query.MatchAll(), limit, Fetch.NOTHING);
      var task = new Task.Rank(search, Statistics.NONE, 0);
      var all = new ArrayList<Hit>();
      Finding merged = Finding.empty(task);
      for (int shard = 0; shard < 20; shard++) {
        var hits = new ArrayList<Hit>();
        for (int left = random.nextInt(Math.min(limit, 8) + 1); left > 0; left--) {
          String id = random.nextInt(100) + "-" + shard + "-" + left;
          hits.add(new Hit(shard, id, 1, random.nextInt(10), List.of(), new byte[0], Map.of()));
        }
        hits.sort(ORDER);
        all.addAll(hits);
        merged = Finding.merge(task, merged, new Finding.Ranked(hits, 0, true, List.of()));

        assertThat(((Finding.Ranked) merged).hits())
            .isEqualTo(all.stream().sorted(ORDER).limit(limit).toList());
      }
    }
  }
}
