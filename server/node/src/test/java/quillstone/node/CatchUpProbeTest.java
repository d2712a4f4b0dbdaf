package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;

class CatchUpProbeTest {
  private ShardSet seats = ShardSet.range(0, 3);
  private ShardSet serving = ShardSet.EMPTY;
  private final CatchUpProbe probe = new CatchUpProbe(() -> seats, () -> serving);

  @Test
  void aNodeIsReadyOnceEachReplicaThatItStartedWithServesOrHasLeft() {
    assertThat(probe.obstacle()).contains("3 of this node's replicas are catching up");
    serving = ShardSet.range(0, 2);
    assertThat(probe.obstacle()).contains("1 of this node's replicas are catching up");

    seats = ShardSet.range(0, 2).union(ShardSet.of(7));

    assertThat(probe.obstacle()).isEmpty();
  }

  @Test
  void aCoordinatorWaitsOnlyForShardsThatAnotherNodeServes() {
    serving = ShardSet.range(0, 2);

    assertThat(probe.obstacleAmong(() -> completedFuture(serving)).join()).isEmpty();
    assertThat(probe.obstacleAmong(() -> failedFuture(new TimeoutException())).join()).isEmpty();
    assertThat(probe.obstacleAmong(() -> completedFuture(seats)).join()).isPresent();
  }
}
