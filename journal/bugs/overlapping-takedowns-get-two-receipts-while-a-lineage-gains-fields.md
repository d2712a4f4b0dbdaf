# Overlapping takedowns get two receipts while a lineage gains fields

**Fixed, except where a coordinator restarts or the members change just then. Found by** a tester, a model. The case has this file's name.

**How it showed.** Pairs of takedowns went through two indices of one lineage while one gained 30 fields. 35 of 969 pairs were acknowledged with two receipts, and some of those were on record nowhere.

**Cause.** `RivalReceipts` took a member's revision for the time of the last join, though any change raises it.

**Fix.** Each coordinator notes since which revision the members have been the same, in `MemberChanges`. The case then had 0 of 587. It costs one pass over the catalog for each new state.

**Still open.** A coordinator that starts after the change knows only the present revision, and if both indices have changed, it treats the two receipts as from before a join. The catalog would have to keep the view of the join. See [the design](../one-receipt.md).

**Tests.** `RivalTakedownsTest.twoInALineageGetOneReceiptThoughAnIndexChangesBeforeEitherHasSpread` passes, and `soTheyDoIfTheCoordinatorsThenRestart` is expected to fail.
