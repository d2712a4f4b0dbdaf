# Deleted lineages were outside the bound on the heap

**Found by** reading, by a model.

**How it showed.** Indices were created, given a takedown and deleted, on three real nodes of 256 MB. All 2,000 left a hidden index, and nothing was refused. Each took about 13 KB of heap and one open file on every node. Only the limit of 65,536 shards bounded them, which would be 850 MB. The run was not taken on until a node died.

**Cause.** `CatalogHeap` counts only listed indices.

**Fix.** A creation also counts 32 KB for each hidden one (`KeeperHeap`), so the default heap holds about 20,000.
Counting them among the 1,000 indices was rejected: they cannot be deleted, so a cluster of daily indices would be stuck after three years, whatever its heap.

**Cost.** A cluster that is past the bound needs more heap before it can create an index.

**Test.** `KeeperHeapTest`.
