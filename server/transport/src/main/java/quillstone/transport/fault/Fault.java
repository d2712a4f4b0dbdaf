package quillstone.transport.fault;

import java.util.Set;
import quillstone.model.cluster.NodeId;

/** Something that can be made to go wrong on one node. */
public sealed interface Fault {
  /** Drops the traffic from these peers, to them, or both. */
  record Cut(Set<NodeId> peers, boolean in, boolean out) implements Fault {}

  /**
   * Blocks every write and fsync.
   *
   * @param reads whether reads block too, as if no page of a mapped file were in memory
   */
  record DiskStall(boolean reads) implements Fault {
    public DiskStall() {
      this(false);
    }
  }

  /** Drops the changes sent to this node's replicas. */
  record Lag() implements Fault {}

  /** Makes each search of one shard late, independently, with probability {@code share}. */
  record SlowShards(double share, long delayMillis) implements Fault {
    public SlowShards {
      if (!(share >= 0 && share <= 1) || delayMillis < 0) {
        throw new IllegalArgumentException("share must be from 0 to 1, and delay_ms at least 0");
      }
    }
  }
}
