# A list from a drill on copied folders passed for the real one

**Found by** the operator's tester, a model. The case has this file's name.

**How it showed.** The drill's `receipts` replaced the real list. The real cluster's exports then failed, and advised taking the drill's documents down. A restore took the drill's list, and served a document that had been taken down.

**Cause.** A copy has the original's id, lineage and key. Only its standbys' records knew that it was one.

**Fix.** Its exports bear [the mark of the copy](../clones.md#the-mark-of-a-copy), with or without a standby.

**Cost.** After all controllers' folders are moved at once, `receipts` wants a new file once, and an earlier backup needs `--list-of-successor`. A new cluster's controllers record their folders in about four entries.

**Tests.** `SiteLossTest.aClusterOnCopiedFoldersLeavesTheStandbyAlone` and `BranchTest`.
