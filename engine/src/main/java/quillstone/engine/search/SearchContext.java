package quillstone.engine.search;

import quillstone.engine.account.SearchHeap;
import quillstone.engine.search.facet.BucketTables;
import quillstone.engine.store.SnapshotSource;
import quillstone.model.schema.Archive;

/** What all searches of a node share. */
record SearchContext(
    Archive archive, SnapshotSource source, SearchHeap heap, BucketTables bucketTables) {}
