# An erasure failed when another removed a deleted index

**Found by** [a check of lineages](../checking-lineages.md). A pass failed with a `RejectedExecutionException`. Health was then yellow, and receipts waited, until it was tried again up to 30 s later. Nothing was lost.

**Cause.** A pass and a purge both erase a deleted index's store. The first to finish closed it under the other.

**Fix.** An erasure that will close a store waits for those that began on it earlier. Ignoring the error would not do: an erasure that waits for a file's removal never hears of it from a closed store.

**Test.** `IndexRouterTest.erasuresThatOverlapAllSucceedThoughOneRemovesTheStore`.
