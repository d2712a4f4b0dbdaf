package quillstone.control;

import quillstone.control.shards.Group;
import quillstone.model.schema.CollectionSpec;

/**
 * How to create the cluster. Only its copysets bear on one that exists.
 *
 * @param dataNodes how many must be alive before the shards are placed
 * @param copysetsPerNode about how many different pairs of peers a node shares its shards with, or
 *     {@link #AUTOMATIC}
 * @param restoring whether it is to be filled from a backup
 */
public record Founding(
    CollectionSpec collection, int dataNodes, int copysetsPerNode, boolean restoring) {
  /** One copyset a node in a small cluster, or a very large one, and three from 9 to 199 nodes. */
  public static final int AUTOMATIC = 0;

  public Founding {
    if (dataNodes < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "a cluster needs at least " + Group.REPLICAS + " data nodes, not " + dataNodes);
    }
    if (copysetsPerNode < 0) {
      throw new IllegalArgumentException("a node cannot have " + copysetsPerNode + " copysets");
    }
  }

  public Founding(CollectionSpec collection, int dataNodes) {
    this(collection, dataNodes, AUTOMATIC, false);
  }
}
