# A copy made before the upgrade is swapped in without its writes

**Found by** an outside tester, a model. Its case is `a-copy-made-before-the-upgrade-is-swapped-in-without-its-writes`.

Two copies from `5c2822c0` were swapped in after the upgrade, and undid a delete and a redaction. One was made while a replica was away, and the other with `lineage=separate`.

**Cause.** That release levelled no replicas, and its copies look like clients' writes. Of a separate copy it stored nothing.

**Fix.** The first swap of such a copy compares every document, and an unexplained difference refuses it. So does an edit of the copy, which cannot be told from a missed write.

The separate copy's catalog is exactly that of two indices that were loaded apart, so the documents decide. `CopyRecord.firstRecorded` says which indices are older than the record. The first move of a name between two of those, or their copies, is refused if they share an id. If the name's index has been deleted, any document refuses it. A new reindex into the old copy makes its swap compare everything, since that reindex carries no deletes.

**Rejected.** One family of all old indices, which would refuse every rollover and removal among them.

**Cost.** That first move reads the receiver's ids. Two old editions that were loaded apart, with the same ids, need `catch_up=false` once each way. A copy that has no document still passes, as a rollover does. A catalog that `62b7a7fa` converted has no `firstRecorded`, and gets no check.

**Tests.** `CopyHistoryTest.anEarlierReleasesCopyUndoesNoWriteThatItsReindexMissed`, and `anEarlierReleasesSeparateCopyIsNotSwappedInWithoutLaterWrites` with the three after it.
