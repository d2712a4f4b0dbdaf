package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.freshness.Evidence;
import quillstone.replication.coordinator.MarkReader;
import quillstone.testkit.world.World;

class MarkReaderTest {
  private final World world = new World(1);
  private final FakeControllers controllers = new FakeControllers(world, Trio.ONE_COPYSET);
  private final MarkReader reader =
      new MarkReader(controllers, world::nanos, Trio.SMALL, new SimpleMeterRegistry());

  @Test
  void controllersThatAreALittleSlowAreWaitedForAgainAfterAFailure() {
    controllers.setDown(true);
    var _ = readEvery5Millis(100);
    controllers.setDown(false);
    controllers.setDelay(50 * MILLIS);
    var _ = readEvery5Millis(250);

    assertThat(readEvery5Millis(100))
        .allMatch(read -> world.await(read) instanceof Evidence.ByMarks);
  }

  @Test
  void noQueryWaitsLongForControllersThatAreDown() {
    controllers.setDown(true);
    var _ = world.await(reader.gather());

    for (int i = 0; i < 100; i++) {
      long startNanos = world.nanos();
      assertThat(world.await(reader.gather())).isInstanceOf(Evidence.ByPeer.class);
      assertThat(world.nanos() - startNanos).isEqualTo(25 * MILLIS);
    }
  }

  private List<CompletableFuture<Evidence>> readEvery5Millis(int times) {
    var reads = new ArrayList<CompletableFuture<Evidence>>();
    for (int i = 0; i < times; i++) {
      reads.add(reader.gather());
      world.runFor(5 * MILLIS);
    }
    return reads;
  }
}
