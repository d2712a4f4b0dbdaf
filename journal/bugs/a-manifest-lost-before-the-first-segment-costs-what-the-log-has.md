# A manifest lost before the first segment cost what the log had

Case: `a-manifest-lost-before-the-first-segment-costs-what-the-log-has`, by the tester of the storage fixes, a model.

**How it showed.** All three replicas lost their manifest before they had written a segment, which a node does
within a minute of its first write. The shards waited for `override trust`, as they should. After it, none was left
of 100 documents that all three logs had.

**Cause.** `CatalogLoader` took a folder with no manifest and no segment for a new one. So no shard was
incomplete, and the log was replayed into none and then trimmed.

**Fix.** We had thought that the index needed a mark, to tell that folder from a new one. It need not tell them apart:
every shard of a folder with no manifest is incomplete, and so takes whatever the log has. That also covers an index
folder that is lost whole.

**Cost.** A new node drops the shards that it has no seat for, which is one more write of its manifest.

**Test.** `LostManifestTest`.
