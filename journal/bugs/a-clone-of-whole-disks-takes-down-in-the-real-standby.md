# A clone of whole disks took down in the real standby

**Found by** the author of the fix for copied folders, a model, by reasoning. So was the same for copies of 0.6's folders.

**How it showed.** A drill on such a clone took a document down, and got 200 with `"offsite": true`. The real standby had that takedown for good.

**Cause.** A copy was known only by its folders' recorded paths, addresses and inodes.

**Fix and cost.** [Batons, and the files' times](../clones.md).

**Tests.** `SiteLossTest.aClusterOnCopiedFoldersLeavesTheStandbyAlone`, `StandbyDrillsTest.aClusterThatStartsBehindItsStandbysBatonSendsItNothing`, `DataFolderTest.aLogOfRelease06IsACopyUnlessItWasWrittenHere` and `ControllerFoldersTest`. Every simulated drill now also checks that no fault makes a cluster pass for a clone.

**Still open.** A clone that starts before the original has reached its standby again [cannot be told from it](../clones.md#no-whole-fix-exists). Some [copies of 0.6's folders](../clones.md#folders-of-06) pass too. `norDoesACloneOfAnOriginalThatHasNotRunSince` is expected to fail.
