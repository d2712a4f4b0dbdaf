package quillstone.model.schema;

import java.util.List;

/**
 * A lineage whose collections were all deleted before it had a takedown. Its backups may remain.
 *
 * @param names those that led to it last
 */
public record EndedLineage(List<String> names, LineageIdentity identity) {}
