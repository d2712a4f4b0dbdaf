# Bulks that mixed many indices ran the replicas out of heap

**Found by** an outside tester, a model. Its case is `bulks-that-mix-many-indices-run-every-replica-out-of-heap`.

**How it showed.** Bulks to 250 indices ended three nodes of 512 MB after 18,000 documents, with 369 MB in buffers whose budget is 64 MB.

**Cause.** A batch waited for one checkpoint of the largest other store, and then added to all 250.

**Fix.** That of [the removals](deletes-spread-over-many-indices-run-every-replica-out-of-heap.md). Flushed buffers that searches still read, and the buffers of imports, are now summed over the node too.

**Test.** `IndexRouterTest.batchesThatMixManyCollectionsKeepWithinTheHeapForWrites`. The case now loads 117,000 documents, with at most 65 MB in buffers.
