# The separate bounds on a heap can together exceed it

**Partly open.** It followed from adding up the bounds. A flood of large requests of every kind then killed a real node in 20 s.

**Cause.** `HeapShare` gives out fifteen sixteenths of the heap. [Other bounds](../../docs/internals/storage.md#the-heap) lie outside it: a sixth for mappings, 23/128 for open segments, and a sixteenth for large queries in each of two roles. Those alone bring a node with every role to about 1.4 heaps, if all are full at once.

**Fix.** [One account](../heap-account.md) holds large requests back once half of the heap is alive. The node outlasts that flood.

**Still open.** The account does not hold back merges, catch-up or the puts that other coordinators send. With mappings and segments at their limits, those could still fill the heap. No case shows it.

**Tests.** `HeapAccountTest`, `HeapWatchTest` and `UploadQueueTest`. `CatalogHeapTest.theCatalogMayTakeOnlyWhatTheSharesLeave` checks only the sum, and is expected to fail.
