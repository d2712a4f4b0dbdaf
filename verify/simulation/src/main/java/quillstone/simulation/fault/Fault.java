package quillstone.simulation.fault;

import java.util.EnumSet;
import java.util.List;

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
  /** The controllers' news does not reach it, so it goes on in an old view. */
  OUT_OF_TOUCH,
  // The rest reach beyond one node.
  BLACKOUT,
  PARTITION,
  /** Data nodes cannot copy from each other, though coordinators reach them all. */
  ESTRANGEMENT,
  /** A replica that lacks an acknowledged write can copy only from others that lack one. */
  HOARDING,
  ECHOES,
  CONTROLLER_OUTAGE,
  ELECTION,
  DRAIN,
  MOVE,
  CANCEL_MOVE;

  /** Those that set replicas at odds, where the others mostly slow things down. */
  static final List<Fault> SHARP =
      List.of(
          EMPTY_DISK,
          OLD_DISK,
          OLD_DISK,
          STALLED_DISK,
          LAG,
          LAG,
          OUT_OF_TOUCH,
          ESTRANGEMENT,
          HOARDING,
          HOARDING,
          ECHOES,
          MOVE,
          MOVE);

  boolean stopsTheProcess() {
    return this == BLACKOUT || EnumSet.range(KILL, FLIPPED_BIT).contains(this);
  }

  boolean needsASpareNode() {
    return EnumSet.of(DRAIN, MOVE, CANCEL_MOVE).contains(this);
  }

  boolean isOfOneNode() {
    return EnumSet.range(PAUSE, OUT_OF_TOUCH).contains(this);
  }
}
