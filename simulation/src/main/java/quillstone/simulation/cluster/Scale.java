package quillstone.simulation.cluster;

/** How large a seed's cluster is. */
public enum Scale {
  /** A few nodes and ids, so that faults and writes collide. */
  SMALL,

  /** Enough nodes and documents that searches guess floors and ask for short lists. */
  WIDE
}
