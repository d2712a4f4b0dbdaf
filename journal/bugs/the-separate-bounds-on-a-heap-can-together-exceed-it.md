# The separate bounds on a heap can together exceed it

**Found by** a developer, a model, who added up the bounds. It has no script. A flood of large requests of every kind then killed a real node in 20 s.

**Cause.** `HeapShare` gave out fifteen sixteenths of the heap. Mappings, open segments, large queries, caches and each part's last large item lay outside it. A first fix held large requests back after a full collection, but no merge, catch-up or put of another coordinator.

**Fix.** [One table](../heap-account.md) has every bound. Each row has a small part of its own, and borrows the rest from one reserve. Only `HeapAccount` asks the JVM for the heap's size.

**Cost.** A node with several roles and under 1.75 GB of heap has smaller caches. While the reserve is short, large requests get 429 before any full collection, and a merge or a heavy put may wait for large searches.

**Tests.** `HeapShareTest`, `HeapAccountTest`, `CatalogHeapTest.theCatalogMayTakeOnlyWhatTheSharesLeave`, `UploadQueueTest` and `ManyGroupsTest`.
