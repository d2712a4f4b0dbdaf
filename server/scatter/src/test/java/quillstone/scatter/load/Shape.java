package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MICROS;

import quillstone.control.Founding;
import quillstone.model.cluster.ShardMap;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.scatter.Maps;
import quillstone.scatter.ScatterSettings;

/**
 * A cluster to simulate. It always has 1,000 shards of 3 replicas.
 *
 * @param shardNanos the processor time of an average search of one shard
 */
record Shape(
    int nodes,
    int racks,
    int coordinators,
    int cores,
    long shardNanos,
    int copysetsPerNode,
    boolean relayed,
    ScatterSettings settings) {
  static final int SHARDS = 1_000;

  /** Two cores a node, and ten racks once there are enough nodes. */
  static Shape of(int nodes, long shardMicros) {
    int coordinators = Math.clamp(nodes / 12, 3, 24);
    return new Shape(
        nodes,
        Math.min(10, nodes),
        coordinators,
        2,
        shardMicros * MICROS,
        Founding.AUTOMATIC,
        false,
        ScatterSettings.DEFAULT);
  }

  Shape with(ScatterSettings other) {
    return new Shape(
        nodes, racks, coordinators, cores, shardNanos, copysetsPerNode, relayed, other);
  }

  /** Every data node is a relay too, or none is. */
  Shape withRelays(boolean on) {
    return new Shape(nodes, racks, coordinators, cores, shardNanos, copysetsPerNode, on, settings);
  }

  Shape withCopysetsPerNode(int count) {
    return new Shape(nodes, racks, coordinators, cores, shardNanos, count, relayed, settings);
  }

  Shape withRacks(int count) {
    return new Shape(
        nodes, count, coordinators, cores, shardNanos, copysetsPerNode, relayed, settings);
  }

  ShardMap map() {
    var founding =
        new Founding(
            new CollectionSpec("archive", SHARDS, Mapping.DEFAULT), nodes, copysetsPerNode, false);
    return Maps.of(
        nodes, racks, coordinators, SHARDS, founding.copysetsPerNode(), Maps.dataRoles(relayed));
  }

  /** Queries a second if the processors did nothing but search shards. */
  double ceiling() {
    return 1e9 * nodes * cores / SHARDS / shardNanos;
  }
}
