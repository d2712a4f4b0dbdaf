# A restore claimed the backup's name

**Found by** an outside tester, a model. The case is `a-restore-secretly-claims-the-backups-name-so-a-new-alias-destroys-unrelated-documents`.

**How it showed.** After another cluster's backup was restored under a new name, the first use of its old name as an alias joined two unrelated indices.

**Cause.** The fix of [an earlier bug](a-second-restore-misses-the-takedowns-of-the-first.md) made that name a former name of the copy, so that the next restore would find it.

**Fix.** The next restore finds it by its [identity](../lineage-identity.md). `succeeds=` ignores a name that the cluster does not know.

**Test.** `RestorePlacementTest.anotherClustersBackupJoinsItsCopiesButNoNamesakeAndClaimsNoName`, and `LineageSequencesTest`.
