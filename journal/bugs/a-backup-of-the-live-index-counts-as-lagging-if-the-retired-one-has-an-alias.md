# A backup of the live index counted as lagging if the retired one had an alias

**Found by** a tester, a model. The case has this file's name. It was a regression, from [this fix](a-backup-of-an-unswapped-copy-passes-for-current-once-another-alias-has-moved.md).

**How it showed.** After a swap, the old index got the alias `previous`. A restored backup of the new one then took no new alias, and nor did its copies.

**Cause.** A copy lagged for every name while its source was in service.

**Fix.** A copy that is swapped in lags only for its `rivals`, the names of its relatives. Its restored backup is refused those, and any name of an index that has one. Copies and backups of the restored index inherit them.

**Rejected.** Passing over the aliases that the source got after the swap. Clients may write through one, and moving it to the backup would undo those writes.

**Cost.** One optional field in a backup's origin and in the catalog. An index that is filled from backups with different rivals lags for every name.

**Test.** `RestoredRelativesTest.aBackupOfTheLiveIndexLagsOnlyForTheNamesOfTheRetiredOne`.
