package quillstone.simulation.fault;

/** One thing that can happen to a node. */
enum Fault {
  PAUSE,
  STARVE_ONE_THREAD,
  CLOCK_JUMP,
  KILL,
  POWER_LOSS,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  CORRUPT_SHARD,
  STALLED_DISK,
  FULL_DISK,
  FAILED_SYNC,
  ISOLATION,
  ONE_WAY_CUT,
  LAG,
  // The rest reach beyond one node.
  BLACKOUT,
  PARTITION,
  CONTROLLER_OUTAGE,
  ELECTION,
  MOVE,
  CANCEL_MOVE;

  boolean isOfOneNode() {
    return compareTo(BLACKOUT) < 0;
  }
}
