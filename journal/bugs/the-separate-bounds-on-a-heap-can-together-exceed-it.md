# The separate bounds on a heap can together exceed it

**Open.** It follows from adding up the bounds. No case shows it on real nodes.

**Cause.** `HeapShare` gives out fifteen sixteenths of the heap. [Other bounds](../../docs/internals/storage.md#the-heap) lie outside it: a sixth for mappings, 23/128 for open segments, and a sixteenth for large queries in each of two roles. Those alone bring a node with every role to about 1.4 heaps, if all are full at once.

**No fix has been tried.** Smaller shares would lower documented limits. The likely cure is one account for the node, from which every share draws besides its own bound, and which refuses new requests once the sum nears the heap. The shares have several kinds of counter, and each must report to it.

**Test.** `CatalogHeapTest.theCatalogMayTakeOnlyWhatTheSharesLeave`, marked as a known bug. It checks only the sum of the shares and the mappings, and fills no heap.
