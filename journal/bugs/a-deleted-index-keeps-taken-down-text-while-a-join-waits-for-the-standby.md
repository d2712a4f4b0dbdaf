# A deleted index keeps taken down text while a join waits for the standby

Case: `a-deleted-index-keeps-taken-down-text-while-a-join-waits-for-the-standby`. Found by a tester, a model.

**How it showed.** Text stayed in a deleted index for as long as the link was down.

**Cause.** Only the settlement drops a deleted index, and it waited for the standby.

**Fix.** [It no longer does](../coverage.md).

**Test.** `StandbyDrillsTest.aJoinThatWaitsForTheStandbySettlesItsLineageAndEndsOnceTheLinkIsBack`.

**Cost.** A join that brings takedowns sends the standby all of the lineage's.
