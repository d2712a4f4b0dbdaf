package quillstone.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.schema.CollectionSpec;
import quillstone.scatter.ScatterSettings;
import quillstone.transport.net.Address;

/**
 * Everything that a node is told when it starts.
 *
 * @param self what the other nodes are told of this one
 * @param listen where to accept other nodes
 * @param http where to accept clients
 * @param collection the collection to create, if this is a controller of a cluster that is new
 * @param foundingNodes how many data nodes a new cluster waits for before it places its shards
 * @param copysetsPerNode how widely a new cluster spreads each node's shards
 * @param restoring whether a new cluster is to be filled from a backup
 * @param repairAfter how long a node may stay away before its replicas are rebuilt elsewhere
 * @param eraseWithin how soon after a takedown its text must be off the disks
 * @param warmUp whether it has its searches compiled before it serves, and practises when idle.
 *     Without that a start takes a third of the processor time and half of the memory, but the
 *     first searches may miss their deadline. Turn it off on a laptop, or in an application's
 *     tests. See journal/warming-up.md
 * @param credentials the folder of its certificate and the API keys, which turn on TLS and keep
 *     strangers out. By default there is none, so that a node on loopback needs no set-up. Give it
 *     for any other address, or on a shared machine. See journal/security.md
 * @param insecure whether it may listen beyond loopback with no credentials, which spares making
 *     them. It is off because anyone who reached it could read and take down every document. Turn
 *     it on only in a closed test network. See journal/security.md
 * @param faults whether it serves {@code /_faults}, by which tests slow, stall and cut it off. It
 *     is off because one mistaken request would harm a real cluster. Turn it on for benchmarks and
 *     drills. See journal/security.md
 */
public record NodeConfig(
    Member self,
    Address listen,
    Address http,
    Path data,
    Map<NodeId, Address> controllers,
    CollectionSpec collection,
    int foundingNodes,
    int copysetsPerNode,
    boolean restoring,
    Duration repairAfter,
    Duration eraseWithin,
    ScatterSettings scatter,
    boolean warmUp,
    @Nullable Path credentials,
    boolean insecure,
    boolean faults) {
  public NodeConfig {
    if (controllers.size() % 2 == 0) {
      throw new IllegalArgumentException("name an odd number of controllers: three or five");
    }
    if (!self.has(Role.CONTROLLER) && controllers.containsKey(self.id())) {
      throw new IllegalArgumentException(
          self.id() + " is among the controllers, so it must have the role controller");
    }
    if (eraseWithin.toSeconds() < 1) {
      throw new IllegalArgumentException("the time for erasure must be 1 second or more");
    }
    if (foundingNodes < 3) {
      throw new IllegalArgumentException(
          "a cluster needs at least 3 data nodes, one for each replica");
    }
  }
}
