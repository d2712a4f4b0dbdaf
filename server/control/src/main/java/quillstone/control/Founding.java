package quillstone.control;

import quillstone.control.shards.Group;
import quillstone.model.schema.CollectionSpec;

/**
 * How to create the cluster. It has no effect on one that exists.
 *
 * @param dataNodes how many must be alive before the shards are placed
 * @param copysetsPerNode about how many different pairs of peers a node shares its shards with, or
 *     {@link #AUTOMATIC}
 * @param restoring whether it is to be filled from a backup
 */
public record Founding(
    CollectionSpec collection, int dataNodes, int copysetsPerNode, boolean restoring) {
  /** One copyset a node in a small cluster, and three from nine nodes up. */
  public static final int AUTOMATIC = 0;

  /**
   * With one copyset, the slowest three machines set the cluster's rate. With three, each has six
   * peers to take its load, for an eighth more work. See journal/runs/yardstick.md.
   */
  private static final int NODES_FOR_THREE_COPYSETS = 9;

  public Founding {
    if (dataNodes < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "a cluster needs at least " + Group.REPLICAS + " data nodes, not " + dataNodes);
    }
    if (copysetsPerNode < 0) {
      throw new IllegalArgumentException("a node cannot have " + copysetsPerNode + " copysets");
    }
    if (copysetsPerNode == AUTOMATIC) {
      copysetsPerNode = dataNodes < NODES_FOR_THREE_COPYSETS ? 1 : 3;
    }
  }

  public Founding(CollectionSpec collection, int dataNodes) {
    this(collection, dataNodes, AUTOMATIC, false);
  }
}
