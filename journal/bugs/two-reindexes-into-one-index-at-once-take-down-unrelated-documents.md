# Two reindexes into one index at once take down unrelated documents

**Found by** an outside tester, a model. Its case is `two-reindexes-into-one-index-at-once-take-down-unrelated-documents`.

Two reindexes made one lineage of three indices, in 10 of 10 rounds.

**Cause.** Coordinators checked, and `Join` had no condition.

**Fix.** The controllers check as they apply `BeginCopy`. An alias's join is bound to the revisions that were checked. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.noJoinRestsOnAnOlderCatalog`.
