# Overlapping takedowns get two receipts while a lineage gains fields

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** Pairs of takedowns went through two indices of one lineage while one gained 30 fields. 35 of 969 pairs were acknowledged with two receipts, and some of those were on record nowhere.

**Cause.** `RivalReceipts` took a member's revision for the time of the last join, though any change raises it.

**Fix.** The catalog says since when each two members have been together (`Memberships`), and a receipt gives way by a rule on two members at a time. No new field, restart, join or deletion changes its verdict. A takedown whose own index is deleted meanwhile gets 500 if no other index has its receipt. See [the design](../one-receipt.md).

**What failed.** The first fix had each coordinator remember the views, which a restart lost. The second kept one view for each member, and left two receipts apart if a third member was deleted, or if their lineage joined a larger one.

**Of the same kind,** found by the developer, a model, by reading:

- A takedown that was held up while its rival's index was deleted was answered with a receipt that had been replaced. It now asks all members again once one has gone.
- A repeat took the place of the first receipt if the index that had that was joined, and deleted before it had been copied. A deleted member now takes part until its takedowns have been copied.
- The note `erased` could be written over a receipt that was about to give way. Rivals are now settled first.

**Cost.** One pass over the catalog for each command that changes it, and a few bytes for each index that shares a lineage. A takedown that is under way as a member is deleted takes one more round. If a deleted member's takedowns have yet to be copied, a takedown needs a majority there too.

**Tests.** `RivalTakedownsTest.twoInALineageGetOneReceiptThoughAnIndexChangesBeforeEitherHasSpread` and those after it, and `MembershipsTest`.
