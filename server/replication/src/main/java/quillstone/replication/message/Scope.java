package quillstone.replication.message;

import quillstone.model.cluster.ShardSet;

/** Shards that share their members, and the view in which the sender knows them. */
public record Scope(long view, ShardSet shards) {}
