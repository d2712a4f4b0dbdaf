package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.simulation.cluster.Shape;

class RaftModelTest {
  @Test
  void aLeaderThatCutsLeaveWithoutAMajorityIsReplaced() {
    var script = new Script(threeControllers());

    long first = term(script);
    for (NodeId node : List.of(Script.A, Script.B, Script.C)) {
      Runnable mend = script.cluster.sever((from, to) -> from.equals(node) && !to.equals(node));
      script.world.runFor(SECONDS);
      mend.run();
    }

    assertThat(term(script)).isGreaterThan(first);
  }

  private static long term(Script script) {
    return script.cluster.register().term();
  }

  private static Shape threeControllers() {
    Shape usual = Shape.withDefaults(3, 1);
    return new Shape(
        Shape.members(3, /* mixedRoles= */ true),
        3,
        1,
        usual.replication(),
        usual.control(),
        usual.scatter());
  }
}
