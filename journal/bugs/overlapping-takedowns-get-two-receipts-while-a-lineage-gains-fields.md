# Overlapping takedowns get two receipts while a lineage gains fields

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** Pairs of takedowns went through two indices of one lineage while one gained 30 fields. 35 of 969 pairs were acknowledged with two receipts, and some of those are on record nowhere.

**Cause.** `RivalReceipts.isRecent` compares with the member's revision, which rises at any change, and not only at a join.

**Test.** `RivalTakedownsTest.twoInALineageGetOneReceiptThoughAnIndexChangesBeforeEitherHasSpread` is expected to fail. No fix has been tried yet.
