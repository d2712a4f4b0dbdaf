package quillstone.control.admission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Network;

/**
 * Leaves a stopping controller's floor with the first other voter that answers, and with no second
 * ({@link Farewells}). Owned by the controller's loop.
 */
final class Parting {
  private final NodeId self;
  private final List<NodeId> voters;
  private final Floor floor;
  private final Network.Port<ReadmissionMessage> port;
  private final Runnable onKept;
  private @Nullable NodeId keeper;

  Parting(
      NodeId self,
      List<NodeId> voters,
      Floor floor,
      Network.Port<ReadmissionMessage> port,
      Runnable onKept) {
    this.self = self;
    this.voters = voters;
    this.floor = floor;
    this.port = port;
    this.onKept = onKept;
  }

  void heard(NodeId from, ReadmissionMessage.Answer answer) {
    if (keeper == null && answer.token() != 0 && Farewells.arePossibleAmong(voters, self, from)) {
      keeper = from;
    }
    if (!from.equals(keeper)) {
      return;
    }
    if (floor.equals(answer.farewell())) {
      onKept.run();
    } else {
      port.send(from, new ReadmissionMessage.Farewell(answer.token(), floor));
    }
  }
}
