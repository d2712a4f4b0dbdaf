# A swap misses a write whose coordinator stalled across the reindex

**Found by** the developer of [the record of copies](../record-of-copies.md), a model, by reading.

A write that is stored after the walk, by a coordinator that then dies, can be shown by a read and is undone by the swap.

**Cause.** It was sent again with its stamp from before the reindex, which no catch-up lists.

**Fix.** It is stored under a ballot of the present view (`Operation.isBehindCopy`).

**Test.** `StalledWriteTest`, in the simulation.
