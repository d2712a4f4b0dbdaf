package quillstone.transport.net;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.NodeId;

/**
 * What each end of a new connection says of itself.
 *
 * @param address where it listens
 * @param process drawn at random at each start
 * @param cluster 0 until it has joined one
 * @param controllers each one's address in the node's settings, and any that it has moved to
 */
record Introduction(
    NodeId name,
    Address address,
    long process,
    long cluster,
    Map<NodeId, List<Address>> controllers) {

  /**
   * Whether the two may talk. A node that has not joined has no cluster id, and names repeat from
   * cluster to cluster, so all that shows where it belongs is where it looks for its controllers.
   */
  boolean isOfOneClusterWith(Introduction other) {
    return (cluster != 0 && other.cluster != 0)
        ? cluster == other.cluster
        : sharesControllersWith(other);
  }

  /** A majority is enough, since a controller that is replaced may get another address. */
  boolean sharesControllersWith(Introduction other) {
    long shared =
        controllers.entrySet().stream()
            .filter(
                own ->
                    !Collections.disjoint(
                        own.getValue(), other.controllers.getOrDefault(own.getKey(), List.of())))
            .count();
    return shared > Math.min(controllers.size(), other.controllers.size()) / 2;
  }
}
