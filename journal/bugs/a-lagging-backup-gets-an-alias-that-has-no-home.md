# A lagging backup got an alias that had no home

**Found by** a tester, a model. The case is `a-lagging-backup-gets-an-alias-that-has-no-home`.

**How it showed.** A retired index's backup got the alias once the originals were gone. That undid a redaction and a delete from before the backup.

**Cause.** Only a move from a home was checked.

**Fix.** A backup lists the names that its index had, and a lagging one gets no other.

**Test.** `RestoredRelativesTest.aLaggingBackupReachesOnlyTheNamesThatItsIndexHad`.
