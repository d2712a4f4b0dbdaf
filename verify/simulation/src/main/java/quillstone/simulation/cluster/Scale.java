package quillstone.simulation.cluster;

/** How large a seed's cluster is, and what it does beside reads and writes. */
public enum Scale {
  /** A few nodes and ids, so that faults and writes collide. */
  SMALL,

  /** Enough nodes and documents that searches guess floors and ask for short lists. */
  WIDE,
  /** Small, with many takedowns, and erasure so frequent that it meets the faults. */
  ERASURE,
  /** Small, with erasure, while further collections are created, deleted and joined. */
  COLLECTIONS,

  /** Small, and created for a restore that runs beside the workload. */
  RESTORE,
  /**
   * Small, with changes of indices, losses that an operator overrides, and copies that come back.
   */
  OVERRIDE,
  /** Small, with creations, compare-and-sets and equal external versions that race. */
  CONDITIONS,

  /** One of the others, whose coordinators take their requests on a beat. */
  BEAT,
  /** Small, while a node of the release before holds the feature version back. */
  UPGRADE
}
