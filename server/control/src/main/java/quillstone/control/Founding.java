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
  /** One copyset a node in a small cluster, or a very large one, and three from 9 to 199 nodes. */
  public static final int AUTOMATIC = 0;

  /**
   * With one copyset, the slowest three machines set the cluster's rate. With three, each has six
   * peers to take its load, for an eighth more work. See journal/runs/yardstick.md.
   */
  private static final int NODES_FOR_THREE_COPYSETS = 9;

  /**
   * Every query waits for every copyset. With more than 200, too many messages are needed, and some
   * three replicas are too often away together. See journal/a-thousand-machines.md.
   */
  private static final int NODES_FOR_ONE_AGAIN = 200;

  public Founding {
    if (dataNodes < Group.REPLICAS) {
      throw new IllegalArgumentException(
          "a cluster needs at least " + Group.REPLICAS + " data nodes, not " + dataNodes);
    }
    if (copysetsPerNode < 0) {
      throw new IllegalArgumentException("a node cannot have " + copysetsPerNode + " copysets");
    }
    if (copysetsPerNode == AUTOMATIC) {
      copysetsPerNode =
          dataNodes < NODES_FOR_THREE_COPYSETS || dataNodes >= NODES_FOR_ONE_AGAIN ? 1 : 3;
    }
  }

  public Founding(CollectionSpec collection, int dataNodes) {
    this(collection, dataNodes, AUTOMATIC, false);
  }
}
