# A backup of an unswapped copy passed for current once another alias had moved

**Found by** a tester, a model. The case is `a-backup-of-an-unswapped-copy-passes-for-current-once-another-alias-has-moved`.

**How it showed.** One of two aliases had moved to a copy. The other then moved to a backup of that copy. That undid a redaction and a delete from before the backup.

**Cause.** Any swap counted, though the source still took the writes of another name.

**Fix.** A copy lags while its source is in service, for [the names of its relatives](a-backup-of-the-live-index-counts-as-lagging-if-the-retired-one-has-an-alias.md).

**Test.** `RestoredRelativesTest.aLaggingBackupReachesOnlyTheNamesThatItsIndexHad`.
