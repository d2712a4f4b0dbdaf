/**
 * A data node's copies of its shards: the way of a change through the log into the index ({@link
 * Intake}), and what the node can truthfully say that it holds ({@link Holdings}).
 *
 * <p>A change reaches the index only after it is durable. So whatever a replica shows, to a query,
 * a coordinator or a peer, it still has after a crash.
 */
package quillstone.replication.storage;
