package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.server.Attendance;
import quillstone.control.server.ControllerGroup;
import quillstone.model.cluster.NodeId;

class ControllerGroupTest {
  @Test
  void aControllerThatCannotTellWhoIsUpAdvisesNoEmptyFolder() {
    var members = List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));
    ControlSettings settings = ControlSettings.DEFAULT;
    var group =
        new ControllerGroup(members.getFirst(), members, new Attendance(settings), settings);

    assertThat(group.problems(null, /* hasLedger= */ false, List.of())).isEmpty();
    assertThat(group.problems(null, /* hasLedger= */ true, List.of()))
        .hasSize(2)
        .allMatch(problem -> problem.description().contains("is away"));
  }
}
