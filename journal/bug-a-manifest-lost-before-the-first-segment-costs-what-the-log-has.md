# A manifest lost before the first segment costs what the log has (open)

Case: `a-manifest-lost-before-the-first-segment-costs-what-the-log-has`, by the tester of the storage fixes, a model.

**How it shows.** All three replicas lose their manifest before they have written a segment, which a node does
within a minute of its first write. The shards wait for `override trust`, as they should. After it, a document
that all three logs had is gone. One such loss heals from the peers.

**Cause.** `CatalogLoader` takes a folder with no manifest and no segment for a new one. So no shard is
incomplete, and the log is replayed into none and then trimmed.

**Not fixed, and no fix was built.** The index cannot tell that folder from a new one. It would need a mark of
its own, or to be told that the node has a log.

**Test.** `LostManifestTest`, marked as a known bug.
