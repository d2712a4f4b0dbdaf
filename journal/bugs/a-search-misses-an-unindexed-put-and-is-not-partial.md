# A search missed a put that had failed to index, and was not partial

**Found by** a storage tester, a model. The tester of the storage fixes, a model, showed it on real nodes, by giving one a JDK whose `tzdb.dat` lacks a zone: a third of the answers lacked the document. None does now.

**How it showed.** Such a put is stored without its terms. Searches on that node missed it, and said that they were complete. Only health told, from `index/unindexed.1`,
which had no checksum and could vanish unnoticed.

**Fix.** The node declines searches of the put's shard until the put is replaced, so another replica answers, or the answer is partial. The list is now a component of the manifest,
whose damage or loss already has every document analyzed again. A start takes over an `unindexed.1` of `aaed9320`, and removes it after the next commit.
Replaced puts leave the list, so its limit of 10,000 no longer counts over the node's life.

**Cost.** If the put fails on all three replicas, its whole shard is missing from searches until it is put again or deleted, and health names the id. Past 10,000 such puts a node takes no searches until it is rebuilt. The manifest's added component takes no bytes while the list is empty.

**Tests.** `UnindexedTest`. It used to assert the answer that lacked the put, and now asserts that the shard is declined.
