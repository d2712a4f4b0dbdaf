package quillstone.search;

import quillstone.model.schema.CollectionSpec;
import quillstone.search.account.SearchHeap;
import quillstone.search.facet.BucketTables;
import quillstone.store.SnapshotSource;

/** What all searches of a node share. */
record SearchContext(
    CollectionSpec collection, SnapshotSource source, SearchHeap heap, BucketTables bucketTables) {}
