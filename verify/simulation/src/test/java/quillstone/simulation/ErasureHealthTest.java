package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.document.Key;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.records.ErasureWatch;

/** Health tells when receipts cannot come to say erased. */
class ErasureHealthTest {
  private static final Key KEY = new Key(0, ID);

  private final List<ErasureWatch> watches = new ArrayList<>();
  private final Script s =
      new Script(
          Shape.withDefaults(5, 1),
          cluster -> watches.add(new ErasureWatch(cluster, Duration.ofSeconds(2))));

  @Test
  void itNamesTheReplicaIfNoCoordinatorReachesAllThree() {
    s.acknowledge(s.put());
    s.acknowledge(s.takedown());
    s.fabric.cut(X, C);
    s.fabric.cut(Y, B);

    s.world.runFor(20 * SECONDS);
    assertThat(watches.getFirst().saysErased(KEY)).isFalse();
    assertThat(problems()).anyMatch(text -> text.contains(C + " does not say what it has erased"));

    s.healAndRecover();
    s.world.runFor(20 * SECONDS);
    assertThat(watches.getFirst().saysErased(KEY)).isTrue();
    assertThat(problems()).isEmpty();
  }

  private List<String> problems() {
    return s.world.await(s.cluster.node(Y).control().status(SECONDS)).problems().stream()
        .map(HealthProblem::description)
        .toList();
  }
}
