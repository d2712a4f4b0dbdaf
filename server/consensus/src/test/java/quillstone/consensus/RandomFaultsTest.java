package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.NodeId;

/**
 * One controller at a time is cut off, stalled, restarted, rolled back or wiped, while commands and
 * reads stream in. The seed picks the faults. The threads' timing is real, so no two runs are
 * alike. For a long run, give {@code -Dseeds=N}, and for five controllers {@code -Dcontrollers=5}.
 */
class RandomFaultsTest {
  private static final int FAULTS = 6;

  @TempDir Path root;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReadAndNoCommandEverGoesBack(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (var cluster = new LiveCluster(root.resolve("cluster")).startAll();
        var load = new RevisionLoad(cluster)) {
      for (int i = 0; i < FAULTS; i++) {
        NodeId victim =
            random.nextBoolean()
                ? cluster.leader()
                : CONTROLLERS.get(random.nextInt(CONTROLLERS.size()));
        cluster.strike(victim, random.nextInt(6), root);
        for (int commits = 0; commits < 20; commits++) {
          cluster.change();
        }
        cluster.heal();
        cluster.node(victim).faults.clear();
        cluster.awaitAdmitted(victim);
      }
      assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThan(20 * FAULTS);
      load.verify();
    }
  }
}
