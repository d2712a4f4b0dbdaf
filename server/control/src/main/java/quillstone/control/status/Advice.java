package quillstone.control.status;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * An override that one controller's view calls for. That controller may itself be cut off, so the
 * operator is shown the remedy only if the controllers agree that those nodes are away.
 *
 * @param situation what the cluster waits for, which is shown in any case
 * @param remedy goes on from the situation's last word. Empty if no override is called for
 * @param givenUp the nodes that this controller does not hear, and that the override would give up
 */
public record Advice(String situation, String remedy, List<NodeId> givenUp) {}
