# A deletion reopens receipts that the deleted index had erased

**Found by** [a reading of the manual](../warnings-reread.md) (X14), by a model.

**How it showed.** Every index of a lineage has erased a document, and its receipt says so. One of them is deleted. The receipt then shows `erased` as null until every holder of that index has cleared its disk.
While one is away, that lasts. No receipt says `erased` too early, and the first time comes back afterwards.

**Cause.** A stored receipt says `erased` for good, though an index that joins later may have the text. So each answer asks the other members (`LineageReceipts`), and a deleted one cannot be asked.

**Fix.** A closed receipt [names the shards that it speaks for](../stored-erasure.md), and is shown as it is while those cover the lineage.

**Cost.** Some 20 bytes in each receipt of a lineage that has ever changed. After a join, the earlier members' receipts are written once more.

**Tests.** `ErasureAmongIndicesTest.aReceiptThatEveryMemberHadErasedStaysSoWhenOneIsDeleted`, which was expected to fail, and the two that follow it.

**Two more forms.** A receipt that 0.6 closed names no shards. The settlement of a deletion now gives it them, so it is null only while that runs (`soDoesOneThatAnEarlierReleaseClosed`). And the copy that a keeper or a new index of the same name got had lost its shards, so deleting a lineage's last index reopened every receipt. It now keeps them (`aReceiptStaysErasedWhenItsIndexIsDeletedAndMadeAgainWithoutAHolder`).
