# A copy of a lagging backup got the alias once the restored index was deleted

**Found by** a tester, a model. The case is `a-copy-of-a-lagging-backup-gets-the-alias-once-the-restored-index-is-deleted`.

**How it showed.** A retired index's backup was restored, reindexed and deleted. The alias moved to the copy. That undid a redaction and a delete from before the backup.

**Cause.** The mark was kept with the restore, and went with its index.

**Fix.** It is in the catalog, and each reindex passes it on.

**Test.** `RestoredRelativesTest.aLaggingBackupReachesOnlyTheNamesThatItsIndexHad`.
