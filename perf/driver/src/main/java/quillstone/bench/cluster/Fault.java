package quillstone.bench.cluster;

/** The standard faults. */
public enum Fault {
  /** Each shard search is 1 s late with probability 1%. */
  SLOW_SHARDS,
  /** Each node is stopped 1% of the time, for 50 ms to 1 s. */
  PAUSES,
  /** One rack is stopped for 10 s, a third of the way into a step. */
  RACK,
  /** One rack's replicas fall 30 s behind, from a sixth of the way in, in a wave of takedowns. */
  LAG,
  /** Three times goodput is offered for 30 s. */
  OVERLOAD,
  /** One query in 100 is followed by a hugely expensive one. */
  HUGE_QUERIES,
  /** 1% of the data nodes have stalled disks, and 1% are cut off. No two share a shard. */
  STALLS_AND_CUTS,
  /** Two nodes of one copyset are killed, a third of the way into a step, and stay down. */
  TWO_KILLED;

  public boolean stopsNodes() {
    return this == PAUSES || this == RACK || this == TWO_KILLED;
  }
}
