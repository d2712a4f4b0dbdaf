package quillstone.search.remember;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.Value;

class RankingMemoryTest {
  private static final ShardSet SHARDS = ShardSet.range(0, 1);

  private final RankingMemory memory = new RankingMemory(1 << 20, new SimpleMeterRegistry());

  @Test
  void aRankingIsSharedOnlyBySearchesThatDifferInTheirText() {
    Search search = Search.top(new Query.MatchAll(), 5, Fetch.NOTHING);
    slotOf(search).keep(List.of(), SHARDS, List.of(), 0, false);

    assertThat(slotOf(search.fetching(Fetch.SOURCE)).found).isNotNull();
    assertThat(slotOf(search.paged(List.of(new Value.Text("a")), 5)).found).isNull();
  }

  /** Only a search that repeats has one. */
  private RankingSlot slotOf(Search search) {
    var task = new Task.Rank(search, Statistics.NONE, 0);
    var _ = memory.slotOf(this, task, SHARDS, SHARDS);
    return requireNonNull(memory.slotOf(this, task, SHARDS, SHARDS));
  }
}
