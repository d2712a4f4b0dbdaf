# A reindex from a lagging backup undid writes in the live index

**Found by** a tester, a model. The case is `a-reindex-from-a-lagging-backup-undoes-writes-in-the-live-index`.

**How it showed.** A retired index's backup was restored, and reindexed into the index in service. That undid a redaction and a delete from before the backup.

**Cause.** Only changes of aliases were checked.

**Fix.** The same rule holds for each name of a reindex's target.

**Test.** `RestoredRelativesTest.aLaggingBackupReachesOnlyTheNamesThatItsIndexHad`.
