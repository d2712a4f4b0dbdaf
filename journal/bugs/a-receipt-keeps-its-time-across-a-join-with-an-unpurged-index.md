# A receipt keeps its time across a join with an unpurged index

**Found** in the `COLLECTIONS` seeds 7010168, 7013397 and 7019642 of `dac385fe`, three of 20,000, which failed `ERASED_MEANS_GONE`. It was not shown on real nodes.

**How it showed.** An index had been deleted, and was being created again when another lineage was joined to it. It inherited that lineage's receipts with their `erased`, while a disk still had the deleted index. Lookups showed null until that was purged, and then the first time again, which the text had outlasted.

**Cause.** `LineageSettlement` took an unopened heir never to have had the text. That is not so of its deleted forerunner in another lineage.

**A wrong guess.** Since no lookup showed the time at the moment that the oracle flagged, the oracle was first changed to excuse it. A second reader, a model, pointed out that the stored time is false, that users see it later, and that no seed could then find it. The oracle is as it was.

**Fix.** An unopened heir gets a receipt reopened if a deleted index of its name may still be on a disk, unless the receipt comes from a relative that the deleted one had. With that change alone, the three seeds pass at `dac385fe`.

**Cost.** If a lineage's last index is deleted, and created again before every node has cleared it, its receipts can get a later time of erasure. An exact rule needs the catalog to record that an heir was joined before it opened.

**Tests.** `ErasureAmongIndicesTest.itsTimeIsLaterEvenIfTheJoinedIndexHadNotOpenedYet`, which failed before the fix, and the one before it for the null.
