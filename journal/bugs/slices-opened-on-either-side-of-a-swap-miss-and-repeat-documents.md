# Slices opened on either side of a swap miss and repeat documents

**Found by** a tester, a model. Its case is `slices-opened-on-either-side-of-a-swap-miss-and-repeat-documents`.

**How it showed.** Two of four slices were opened before a swap from 3 shards to 5, and two after. A quarter of the documents were missed.

**Cause.** A slice is a run of its index's shards, and an id's shard is its hash modulo their number.

**Fix.** A slice is the ids whose hash leaves its number modulo `max`. See [the design](../reads-across-changes.md#slices).

**Tests.** `PagesTest.slicesFitTogetherOrAreRefusedAcrossASwap`, and `ExactAnswersTest.aSliceOfIdsAndItsPartsHaveThoseIdsWhateverTheShards`.

**Cost.** Where `max` does not divide the number of shards, shards hash their ids. Walks that begin before an upgrade from 0.6 has ended keep the old slices, which do not fit those of a walk that begins after it.
