package quillstone.control;

import quillstone.control.shards.Group;
import quillstone.model.schema.Archive;

/**
 * How to create the cluster. It has no effect on one that exists.
 *
 * @param dataNodes how many must be alive before the shards are placed
 * @param copysetsPerNode about how many different pairs of peers a node shares its shards with
 */
public record Founding(Archive archive, int dataNodes, int copysetsPerNode) {
  public Founding {
    if (dataNodes < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "a cluster needs at least " + Group.REPLICAS + " data nodes, not " + dataNodes);
    }
    if (copysetsPerNode < 1) {
      throw new IllegalArgumentException("a node needs at least one copyset");
    }
  }

  public Founding(Archive archive, int dataNodes) {
    this(archive, dataNodes, 1);
  }
}
