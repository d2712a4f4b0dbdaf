# A deletion reopens receipts that the deleted index had erased

**Open. Found by** [a reading of the manual](../warnings-reread.md) (X14), by a model.

**How it shows.** Every index of a lineage has erased a document, and its receipt says so. One of them is deleted. The receipt then shows `erased` as null until every holder of that index has cleared its disk.
While one is away, that lasts. No receipt says `erased` too early, and the first time comes back afterwards.

**Cause.** A stored receipt says `erased` for good, though an index that joins later may have the text. So each answer asks the other members (`LineageReceipts`), and a deleted one cannot be asked.

**Cures, by reading alone.**

| cure | against it |
| --- | --- |
| Believe the receipts of the members that are left. | Wrong if the deleted index had joined after they were closed, and had not erased yet. |
| Believe a receipt that was closed after the last join. | Times do not order them, and the catalog does not keep a lineage's last join apart from its other changes. Receipts that were inherited or restored would also need to say which members they spoke for. That changes two stored formats. |
| Have the deletion wait until the index has closed its receipts, and note that in its `Remains`. | With a holder away, a single open receipt would prevent the note, and `Remains` are forgotten once purged, and lost to a restart on an old disk. |

None was built. A mistake in any would turn a needless null into a false, signed `erased`.

**Test.** `ErasureAmongIndicesTest.aReceiptThatEveryMemberHadErasedStaysSoWhenOneIsDeleted`, which is expected to fail.
