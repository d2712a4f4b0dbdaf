# A receipt keeps its time across a join with an unpurged index

**Open. Found** in the `COLLECTIONS` seeds 7010168, 7013397 and 7019642 of `dac385fe`, three of 20,000, which failed `ERASED_MEANS_GONE`.

**The seeds' failure was the oracle's.** In each, an index had been deleted and was being created again when another lineage was joined to it. It had not opened, so it inherited that lineage's receipts with their `erased`, while a disk still had the deleted index.
The oracle excused such copies only in an index made after the receipt was closed. But no client is shown them: in all three, each coordinator had that shard as unpurged, and so answers null.

`LineageOracle.stored` now also excuses a copy in an index that had another name, another lineage and no acknowledged join when the receipt was closed. What a lookup shows is judged as before.
With that rule the three seeds pass. `ErasureAmongIndicesTest.aClosedReceiptIsHeldBackWhileAJoinedLineagesDeletedIndexIsOnADisk` holds the null.

**What is wrong.** Once the deleted index is purged, the receipt shows its first time again. That was true of its lineage then, but the joined index's text outlasted it. Had the new index opened before the join, the receipt would get a later time.

**Cause.** `LineageSettlement.copyFor` takes an unopened heir never to have had the text, which is not so of its deleted forerunner in another lineage.

**Cures, by reading alone.** To reopen every inherited receipt would change all their times whenever an index is created again. To reopen only those from another name would miss a keeper's. An exact rule needs the catalog to record that an heir was joined before it opened. None was built.

**Test.** `ErasureAmongIndicesTest.itsTimeIsLaterEvenIfTheJoinedIndexHadNotOpenedYet`, which is expected to fail. It was not shown on real nodes.
