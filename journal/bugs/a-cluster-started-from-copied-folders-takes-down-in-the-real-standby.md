# A cluster started from copied folders takes down in the real standby

Case: `a-cluster-started-from-copied-folders-takes-down-in-the-real-standby`. Found by a tester, a model.

**How it showed.** A drill on copied folders took a document down in the real standby.

**Cause.** The link is in the ledger, and nothing told a copy from the original.

**Fix.** [The link is suspended](../coverage.md#a-copy-of-the-folders) when all running controllers find their folders in new places.

**Test.** `ControllerFoldersTest` and `SiteLossTest.aClusterOnCopiedFoldersLeavesTheStandbyAlone`.

**Cost.** After moving all controllers' folders at once, takedowns get 500 until `standby add --to`.
