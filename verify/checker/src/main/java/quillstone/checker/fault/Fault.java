package quillstone.checker.fault;

/**
 * The faults, in the order of a run's first round: the sharpest first, so that a short run has
 * them. "The trio" is the three nodes of a shard that is drawn anew each time.
 */
public enum Fault {
  /** One of the trio lags. Then the other two are paused, and only the stale one can answer. */
  STALE_LEFT_ALONE,
  /** One of the trio is cut off from all nodes, while clients still ask it. */
  ISOLATE,
  /** C misses writes. B returns on a disk from before them, while A, which has them, is paused. */
  OLD_DISK_OUTVOTES,
  /** Two of the trio are killed. */
  NO_MAJORITY,
  KILL_CLUSTER,
  /** A node returns empty, is killed while it recovers, and returns again. */
  EMPTY_DISK_TWICE,
  /** As the first, with the controllers paused as well, so that only a peer can give a proof. */
  STALE_WITHOUT_CONTROLLERS,
  /** C misses writes, and all three are killed. C returns first and alone. */
  STALE_RETURNS_FIRST,
  CORRUPT_FILE,
  /** A node returns on the copy that was last taken of it, which may be minutes old. */
  OLD_DISK,
  PAUSE_LEADER,
  KILL_LEADER,
  STALL_LEADER,
  ISOLATE_LEADER,
  PAUSE_NODE,
  KILL_NODE,
  STALL_DISK,
  /** One node's links are cut in one direction. */
  ONE_WAY_CUT,
  /** Every node cuts some of its links, in any direction, and this changes every second. */
  RANDOM_CUTS,
  /** Nodes are paused for 50 ms to 1 s, one after another. */
  SHORT_PAUSES,
  SLOW_SHARDS,
  LAG_RACK,
  PAUSE_RACK,
  KILL_RACK,
  /** The cluster is killed, and one node stays away at first. */
  COLD_START_WITHOUT_ONE,
  /** While nothing is written, two of the trio lose their disks. One at most is a controller. */
  TWO_EMPTY_DISKS,
  /** A backup is taken while a node lags, and restored to a new cluster with later takedowns. */
  BACKUP_AND_RESTORE,
  /** A node is killed, and its namesake in another cluster takes its address. */
  STRANGER_AT_ADDRESS,
  /** Three clients send bulks of 8 MB, whose words nearly all differ. */
  BULK_LOAD,
  /** A node is drained, another is killed meanwhile, and the drain is cancelled. */
  DRAIN,
  /**
   * A node is killed and then drained, so its replicas are rebuilt. Documents on its disk are taken
   * down. It returns with stale replicas.
   */
  REBUILD_LOST_NODE,
  /** A node is added, and another lags meanwhile. */
  ADD_NODE,
  /** A node returns with its own segments of long ago, and a peer's, in place of its newest. */
  OLD_SEGMENTS,
  /** A node returns with half of its segments damaged, cut short or removed. */
  DAMAGED_SEGMENTS,
  /** The controllers' leader returns at once, on an empty disk. */
  EMPTY_LEADER,
  /** The trio are stopped with SIGTERM and started again, one after another. */
  ROLLING_RESTART,
  /** Twenty times the load, while one of the trio lags. */
  SURGE,
  /** A flood of costly searches. */
  COSTLY_SEARCHES,
  /** While nothing is written, two of the trio are killed, until the third has answered alone. */
  ONE_REPLICA_LEFT,
  /** Clients give up on a paused coordinator, send their puts again elsewhere, and delete them. */
  HANG_UPS,
  /** A setting is made and reset while a controller is paused, with the first in its socket. */
  OLD_COMMANDS,
  /**
   * Just after a bulk load, every fsync fails on every node for 20 s. This and the next three need
   * {@code strace}.
   */
  FAILED_FSYNCS,
  FAILED_READS,
  FAILED_WRITES,
  /** Renames and removals fail. */
  FAILED_RENAMES,
  /** A node hears nothing from the controllers, and still reaches the other replicas. */
  CUT_FROM_CONTROLLERS,
  /** A rack of several nodes is away past the time of repair, and no replica may move. */
  RACK_AWAY,
  /** The trio get empty disks one after another, as soon as {@code may-stop} allows. */
  ROLLOUT_ONTO_EMPTY_DISKS,
  /** Three controllers become five, then three with other names, and then the first three again. */
  CHANGE_CONTROLLERS,
  /** A controller is killed, and returns once a spare has its seat. */
  SPARE_TAKES_OVER
}
