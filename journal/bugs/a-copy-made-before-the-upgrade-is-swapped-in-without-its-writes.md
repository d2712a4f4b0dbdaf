# A copy made before the upgrade is swapped in without its writes

**Found by** an outside tester, a model. Its case is `a-copy-made-before-the-upgrade-is-swapped-in-without-its-writes`.

Two copies from `5c2822c0` were swapped in after the upgrade, and undid a delete and a redaction. One was made while a replica was away, and the other with `lineage=separate`.

**Cause.** That release levelled no replicas, and its copies look like clients' writes. Of a separate copy it stored nothing.

**Fix.** The first swap of such a copy compares every document, and an unexplained difference refuses it. So does an edit of the copy, which cannot be told from a missed write.

**Open** for the separate copy. Its catalog is exactly that of two indices that were loaded apart, between which an alias must still move. That release's manual did not promise a catch-up for it.

**Test.** `CopyHistoryTest.anEarlierReleasesCopyUndoesNoWriteThatItsReindexMissed`, and the `@KnownBug` test of that class.
