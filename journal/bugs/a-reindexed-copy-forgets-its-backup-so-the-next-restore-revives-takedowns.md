# A reindexed copy forgot its backup

**Found by** an outside tester, a model. The case is `a-reindexed-copy-forgets-its-backup-so-the-next-restore-revives-takedowns`.

**How it showed.** A restored index was reindexed and deleted. The next restore of that backup served what had been taken down in it.

**Cause.** Its ancestry was recorded with the one index, and dropped with it.

**Fix.** The lineage keeps the [identity](../lineage-identity.md), through joins and deletions.

**Test.** `RestorePlacementTest.aBackupFindsItsLineageAfterAJoinAndEveryDeletion`, and `LineageSequencesTest`.
