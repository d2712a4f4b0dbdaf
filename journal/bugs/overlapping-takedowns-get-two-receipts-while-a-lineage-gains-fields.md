# Overlapping takedowns get two receipts while a lineage gains fields

**Fixed, except for two changes of members. Found by** a tester, a model. The case has this file's name.

**How it showed.** Pairs of takedowns went through two indices of one lineage while one gained 30 fields. 35 of 969 pairs were acknowledged with two receipts, and some of those were on record nowhere.

**Cause.** `RivalReceipts` took a member's revision for the time of the last join, though any change raises it.

**Fix.** The catalog says since when each member has been with the others (`Memberships`), so neither a new field nor a coordinator's restart hides it. Rivals from before a further join are still settled. A takedown whose own index is deleted meanwhile gets 500 if no other index has its receipt. A first fix had each coordinator remember the views, which a restart lost.

**Cost.** One pass over the catalog for each command that changes it, and a few bytes for each index that shares a lineage.

**Still open.** Two receipts stay apart if a third member is deleted between their storing and their settlement, or if their lineage joins one with at least as many members. See [the design](../one-receipt.md).

**Tests.** `RivalTakedownsTest.twoInALineageGetOneReceiptThoughAnIndexChangesBeforeEitherHasSpread` and those after it. `orIfAThirdIsDeleted` is expected to fail.
