package quillstone.node;

import quillstone.control.state.ClusterState;

/** About the most that a request such as {@code _stats} gathers before it has its answer. */
final class ReportWeight {
  private static final long REQUEST_BYTES = 4 << 10;
  private static final long BYTES_PER_NODE = 1 << 10;
  private static final long BYTES_PER_INDEX = 256;

  /** What one node says of one index. */
  private static final long BYTES_PER_STORE = 128;

  private static final int REPLICAS = 3;

  private ReportWeight() {}

  static long of(ClusterState cluster) {
    long nodes = cluster.members().size();
    long indices = cluster.catalog().entries().size();
    long stores = Math.min(nodes * indices, (long) REPLICAS * cluster.catalog().shards().size());
    return REQUEST_BYTES
        + BYTES_PER_NODE * nodes
        + BYTES_PER_INDEX * indices
        + BYTES_PER_STORE * stores;
  }
}
