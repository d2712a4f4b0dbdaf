# A backup of a retired index silences the alert of the live one

Case: `a-backup-of-a-retired-index-silences-the-alert-of-the-live-one`. Found by a tester, a model.

**How it showed.** A nightly backup of an index that a swap had retired kept its successor's age low.

**Cause.** The age is the lineage's, and every backup was announced.

**Fix.** `backup` does not announce one that lags for every name, and says so.

**Test.** `RestoredRelativesTest.aBackupOfARetiredIndexIsNotCountedAsOneOfItsSuccessor`.

**Cost.** A copy's backups do not count until it is swapped in, or its source is deleted.
