package quillstone.control.status;

import java.util.List;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.wire.Codec;

/**
 * A status as it travels. A thousand nodes take 100 KB, which a controller encodes once for many
 * askers, and an asker decodes for only one of the controllers.
 *
 * @param summary lists no nodes
 */
public record PackedStatus(
    ClusterStatus summary, List<Advice> advice, int nodeCount, byte[] encodedNodes) {
  /** From this many nodes up, a status is dear enough to be used more than once. */
  private static final int NODES_WORTH_REUSE = 100;

  private record Nodes(List<NodeStatus> list) {}

  private static final Codec<Nodes> NODES = Codec.of(Nodes.class);

  public static PackedStatus of(ClusterStatus status, List<Advice> advice) {
    return new PackedStatus(
        new ClusterStatus(
            status.leader(), List.of(), status.waits(), status.problems(), status.holds()),
        advice,
        status.nodes().size(),
        NODES.encode(new Nodes(status.nodes())));
  }

  public static boolean isWorthReuse(int nodeCount) {
    return nodeCount >= NODES_WORTH_REUSE;
  }

  public List<NodeStatus> nodes() {
    return NODES.decode(encodedNodes).list();
  }
}
