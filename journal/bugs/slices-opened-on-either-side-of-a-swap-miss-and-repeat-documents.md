# Slices opened on either side of a swap miss and repeat documents

**Found by** a tester, a model. Its case is `slices-opened-on-either-side-of-a-swap-miss-and-repeat-documents`.

**How it showed.** Two of four slices were opened before a swap from 3 shards to 5, and two after. A quarter of the documents were missed.

**Cause.** A slice is a run of its index's shards, and an id's shard is its hash modulo their number.

**Fix.** Still open, and only designed. Slices by a hash that ignores the shards would make every slice ask every shard and hash each id, and need a new clause. Nothing ties one export's slices together, so the second cannot be refused. Name the index itself, or share one point in time.

**Test.** `PagesTest.slicesFitTogetherOrAreRefusedAcrossASwap`, a known bug.

**Cost.** None.
