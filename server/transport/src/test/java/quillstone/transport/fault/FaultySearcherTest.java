package quillstone.transport.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardSearcher;

class FaultySearcherTest {
  private static final ShardSet ALL = ShardSet.range(0, 8);

  private record Asked(long remainingNanos, BlockingQueue<ShardSet> answers)
      implements ShardSearcher.Job {
    @Override
    public Task task() {
      return new Task.Measure(List.of());
    }

    @Override
    public ShardSet shards() {
      return ALL;
    }

    @Override
    public boolean abandoned() {
      return false;
    }

    @Override
    public void answer(ShardSet covered, Finding finding) {
      answers.add(covered);
    }

    @Override
    public void decline(ShardSet shards) {
      throw new AssertionError("declined");
    }
  }

  @Test
  void aDrillDividesAFewOfTheFirstJobsThatHaveTimeAndLosesNoShard() throws InterruptedException {
    var searcher =
        new FaultySearcher(
            jobs -> jobs.forEach(job -> job.answer(job.shards(), Finding.empty(job.task()))),
            new Faults(),
            400);
    var divided = new ArrayList<Integer>();
    for (int number = 1; number <= 1000; number++) {
      var job = new Asked(number == 200 ? 1 : Long.MAX_VALUE, new LinkedBlockingQueue<>());
      searcher.search(List.of(job));
      ShardSet first = job.answers.take();
      if (!first.equals(ALL)) {
        divided.add(number);
        assertThat(job.answers.take()).isEqualTo(ALL.minus(first));
      }
    }

    assertThat(divided).containsExactly(100, 300, 400);
  }
}
