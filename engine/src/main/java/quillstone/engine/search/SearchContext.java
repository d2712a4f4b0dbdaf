package quillstone.engine.search;

import quillstone.engine.search.facet.BucketTables;
import quillstone.engine.store.SnapshotSource;
import quillstone.model.runtime.Allowance;
import quillstone.model.schema.Archive;

/** What all searches of a node share. */
record SearchContext(
    Archive archive, SnapshotSource source, Allowance memory, BucketTables bucketTables) {}
