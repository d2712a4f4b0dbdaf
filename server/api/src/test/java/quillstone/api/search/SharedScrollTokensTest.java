package quillstone.api.search;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.World;

class SharedScrollTokensTest {
  private static final List<NodeId> NODES = Stream.of("a", "b", "c").map(NodeId::new).toList();

  private final World world = new World(1);
  private final List<ScrollTokens> tokens =
      NODES.stream()
          .map(node -> world.machine(node).start())
          .map(boot -> SharedScrollTokens.start(boot.loop(), boot.network(), () -> NODES))
          .toList();

  private long calls;

  @Test
  void aTokenThatIsGivenBackCanBeSpentAtAnyCoordinator() {
    assertThat(spend(0, 1)).isTrue();

    tokens.getFirst().giveBack(1, calls << 32);
    assertThat(spend(0, 2)).as("a round trip to each").isTrue();

    assertThat(spend(1, 1)).isTrue();
    assertThat(spend(2, 1)).isFalse();
  }

  @Test
  void aTokenIsSpentOnceWhicheverCoordinatorIsAskedAndThoughMessagesRepeat() {
    world.fabric().setDuplication(0.5);
    for (int token = 1; token < 30; token++) {
      assertThat(spend(token % 3, token)).isTrue();
      assertThat(spend(token / 3 % 3, token)).isFalse();
    }
  }

  @Test
  void aCoordinatorThatIsAwayStopsNoScrollAndForgetsNoToken() {
    assertThat(spend(0, 1)).isTrue();
    world.machine(NODES.getFirst()).pauseFor(SECONDS.toNanos(60));

    assertThat(spend(1, 1)).isFalse();
    assertThat(spend(1, 2)).isTrue();
    assertThat(spend(2, 2)).isFalse();
  }

  @Test
  void theAttemptsOfOneCallSpendItTogetherThoughTheyCross() {
    var attempts =
        Stream.of(0, 1, 1).map(i -> tokens.get(i).spend(1, 7, SECONDS.toNanos(5))).toList();

    assertThat(attempts).allMatch(world::await);
    assertThat(world.await(tokens.get(2).spend(1, 7, SECONDS.toNanos(5)))).isTrue();
    assertThat(world.await(tokens.get(2).spend(1, 8, SECONDS.toNanos(5)))).isFalse();
    assertThat(spend(0, 1)).isFalse();
  }

  private boolean spend(int coordinator, long token) {
    return world.await(tokens.get(coordinator).spend(token, ++calls << 32, SECONDS.toNanos(5)));
  }
}
