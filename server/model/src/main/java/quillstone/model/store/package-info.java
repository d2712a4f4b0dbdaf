/** A node's shard replicas, as replication writes them and as scatter-gather searches them. */
package quillstone.model.store;
