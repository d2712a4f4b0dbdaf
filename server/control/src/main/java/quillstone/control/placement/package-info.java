/**
 * Where replicas go: the first {@link Layout}, and the moves that repair and rebalance it.
 *
 * <p>In order of weight: a shard's replicas are on three nodes, in as many racks as possible; nodes
 * hold equally many; and a node shares its shards with few peers.
 */
package quillstone.control.placement;
