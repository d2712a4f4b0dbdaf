/** Nodes, shards, and where each shard's replicas live. */
package quillstone.model.cluster;
