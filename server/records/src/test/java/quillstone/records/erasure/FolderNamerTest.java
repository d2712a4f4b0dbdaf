package quillstone.records.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quillstone.control.Controllers;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.records.Stage;

class FolderNamerTest {
  private static final long FOLDER = 77;

  private final Stage stage = new Stage(1);
  private final Upgrading controllers = new Upgrading();

  @Test
  void aNodeThatStartedDuringAnUpgradeNamesItsFolderOnceThatHasEnded() {
    FolderNamer namer = start();
    stage.world.runFor(5 * SECONDS);
    assertThat(namer.isDue()).isFalse();

    controllers.folder = FOLDER;
    stage.world.runFor(5 * SECONDS);
    assertThat(namer.isDue()).as("while the controllers do not answer").isTrue();
    controllers.answer = true;
    stage.world.runFor(5 * SECONDS);

    assertThat(namer.isDue()).isFalse();
    assertThat(controllers.taken)
        .containsExactly(new ShardCommand.Purged(new NodeId("n1"), ShardSet.EMPTY, 0, FOLDER));
  }

  @Test
  void anyOtherLeavesThatToItsBoot() {
    controllers.folder = FOLDER;
    controllers.answer = true;

    FolderNamer namer = start();
    stage.world.runFor(5 * SECONDS);

    assertThat(namer.isDue()).isFalse();
    assertThat(controllers.taken).isEmpty();
  }

  private FolderNamer start() {
    return FolderNamer.start(stage.node("n1").loop(), new NodeId("n1"), controllers);
  }

  private final class Upgrading implements Controllers {
    final List<ShardCommand> taken = new ArrayList<>();
    long folder;
    boolean answer;

    @Override
    public long folder() {
      return folder;
    }

    @Override
    public CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos) {
      if (!answer) {
        return CompletableFuture.failedFuture(new TimeoutException());
      }
      taken.add(command);
      return CompletableFuture.completedFuture(
          new Receipt(new ShardOutcome.Changed(ShardSet.EMPTY), state()));
    }

    @Override
    public ClusterState state() {
      return stage.state();
    }

    @Override
    public void watch(Loop loop, Consumer<ClusterState> watcher) {}

    @Override
    public CompletableFuture<ClusterState> read(long timeoutNanos) {
      return CompletableFuture.completedFuture(state());
    }

    @Override
    public void reportLogEnd(LogPosition end) {}
  }
}
