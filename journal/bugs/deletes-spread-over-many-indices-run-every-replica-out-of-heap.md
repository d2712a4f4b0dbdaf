# Removals spread over many indices ran the replicas out of heap

**Found by** an outside tester, a model. Its case is `deletes-spread-over-many-indices-run-every-replica-out-of-heap`.

**How it showed.** Bulks of takedowns to 40 indices in turn ended two nodes of 256 MB after 330,000.

**Cause.** Each store had the node's whole budget for buffers. The one check across stores was skipped for a batch with no put.

**Fix.** One `BufferBudget` counts every store's documents and tombstones. The largest open buffers are frozen, and a writer waits until the sum is within it. Tombstones keep their own quarter, so a takedown still passes waiting puts. [The design](../a-data-node-counts-what-it-builds.md) has the options.

**Test.** `IndexRouterTest.batchesThatMixManyCollectionsKeepWithinTheHeapForWrites`. The case now takes 1.6 million removals.
