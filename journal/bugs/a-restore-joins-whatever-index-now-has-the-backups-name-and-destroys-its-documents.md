# A restore joined whatever index had the backup's name

**Found by** an outside tester, a model. The case is `a-restore-joins-whatever-index-now-has-the-backups-name-and-destroys-its-documents`.

**How it showed.** A name had passed to an unrelated index with `lineage=separate`. Restoring the old index's backup took down the new one's documents, and served its own taken-down ones.

**Cause.** The command looked the name up, and compared only clusters.

**Fix.** The controllers place a restore by its lineage's [identity](../lineage-identity.md). Lists are matched by it too.

**Test.** `RestorePlacementTest.aBackupFindsItsLineageAfterAJoinAndEveryDeletion`, `RestoreSafetyTest.aListFitsItsLineageUnderAnyNameAndNoOtherUnderItsOwn`, and `LineageSequencesTest`.
