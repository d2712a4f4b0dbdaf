# A second restore ignored the first copy's takedowns

**Found by** an outside tester, a model. The case is `a-second-restore-of-a-backup-ignores-the-first-copys-takedowns`.

**How it showed.** In a cluster with its own `archive`, two restored copies of another cluster's `archive` were two lineages.

**Cause.** An earlier copy was sought only under the backup's name.

**Fix.** The first copy's lineage keeps the backup's [identity](../lineage-identity.md).

**Test.** `RestorePlacementTest.anotherClustersBackupJoinsItsCopiesButNoNamesakeAndClaimsNoName`, and `LineageSequencesTest`.
