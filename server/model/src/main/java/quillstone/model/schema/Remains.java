package quillstone.model.schema;

import java.util.List;
import quillstone.model.cluster.ShardSet;

/**
 * Dropped shards that some disk may still have, and the lineage whose text is in them.
 *
 * @param names those that led to the lineage, by which a later collection may continue it
 */
public record Remains(ShardSet shards, List<String> names, LineageIdentity identity) {}
