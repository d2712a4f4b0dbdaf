# A large document could not be taken down over slow links

Case: `takedown-over-slow-links`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** With links of 1 MB/s between nodes, `takedown` of a 9 MB document gave up after 60 s: "the cluster could not look it up".

**Cause.** For an `_mget` with `_source=false`, and for the look-up of a receipt, the coordinator still fetched the whole document from a replica.

**Fix.** `Documents.getWithoutSources` fetches a source only if its version must first be stored on other replicas.

**Cost.** None.

**While a replica lacked the document,** the look-up still failed, since a read may only show a version that it has stored on a majority, and that takes the source.
But the command needs no settled version, only a sign that the id is no typing mistake. So it now searches for the ids first, which sends no source, and reads only those that have no hit.
That costs one search for every 100 ids. The other option was a new message by which two replicas confirm a version without its source. It would also help `_mget`, but adds a way to settle a version to the protocol.
A read by id without sources therefore still copies a document that a replica lacks. `TakedownLookupTest` has the command's case.

**Test.** `SlowAnswersTest.aReadWithoutSourcesWaitsForNone`.
