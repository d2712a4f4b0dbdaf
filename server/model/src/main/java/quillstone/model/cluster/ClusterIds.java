package quillstone.model.cluster;

import java.util.HexFormat;

/** A cluster's id is drawn at random when it is created, and shown in hexadecimal. */
public final class ClusterIds {
  private ClusterIds() {}

  /** As users see it. */
  public static String textOf(long cluster) {
    return HexFormat.of().toHexDigits(cluster);
  }

  /** Why a node stops whose data folder is not of its controllers' cluster. */
  public static String describeMismatch(NodeId node, long ofFolder, long ofControllers) {
    return "the data folder of %s belongs to cluster %x, but its controllers hold cluster %x: give it the right controllers, restore their folders, or give it an empty folder"
        .formatted(node, ofFolder, ofControllers);
  }
}
