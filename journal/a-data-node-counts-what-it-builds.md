# A data node counts what it builds

**The problem.** Six cases ran every replica out of heap with input inside the documented limits. A put was weighed by its source's length, each index had the whole budget for buffers, and nothing counted what a field takes at rest. [Storage](../docs/internals/storage.md#the-heap) lists today's bounds. Only the chosen options were built.

## Analysis

| option | verdict |
| --- | --- |
| A better estimate from the mapping | No. Any chain of filters can defeat it, as two features had. |
| Threads draw on one pool as they produce terms | No. Each could wait while it holds a part. |
| A small allowance for each thread, and one turn for a put that passes it | Chosen. Nobody waits while holding heap that another needs, light puts pass heavy ones, and at most one allowance of work is done twice. |

Every term is charged as if it were new to the buffer. That overstates prose, which costs only a turn: on a heap of 4 GB a text is heavy from about 1 MB, as before.

## Buffers

Equal parts for each index would starve a busy index among idle ones. So there is one sum. The largest open buffer is frozen once all open ones take three quarters of it, so a writer that waits always waits for a flush that has been asked for. Writes spread over hundreds of indices make small segments, and are slow: 250 indices on three nodes of 512 MB, sharing four cores, took about 1,700 documents a second.

## At rest

| what | chosen | rejected |
| --- | --- | --- |
| A segment's fields | Opened when read, in a bounded queue | Counting them. A document of 10 KB can make a segment of 2 MB, so what is already logged could pass any limit. |
| Totals by shard and field | Only those in use, and counted | Packed pages. A write would encode 16 shards again. |
| Mappings | The command carries the smallest heap, and the ledger rejects it | A check at the coordinator. It misses concurrent creations, and nodes with less heap. |

With unused fields gone from the buffers, an index measured 31 KB and a field 1 KB, mostly in five copies of its mapping. Equal lists of fields are now shared, and a field counts as 512 bytes and its name. Nodes report their heaps in heartbeats, so a leader that has restarted does not know that of a node that has been away since. Nothing is refused until the feature version is 5.

## The sweep

Nine limits: indices, shards, fields, filled fields, values, copies, grams, size and takedowns. Seed 1.

| run | result |
| --- | --- |
| The program of `StoreLimitsTest`, 256 MB, each limit and each pair | All 45 passed, in 12 to 208 s each on shared cores. It makes no searches. |
| Its four usual cases on `5c2822c0` | Each ran out of heap within 5 s. |
| `ClusterLimitsTest`, 512 MB: `FIELDS+GRAMS`, `GRAMS+SIZE`, `VALUES+COPIES`, `INDICES+SHARDS`, `INDICES+TAKEDOWNS` | Passed |
| `INDICES+FIELDS` | The 156th index was refused, and the rest passed. |
| `SHARDS+FILLED_FIELDS` | The test's own mapping was wrong at first. It then found [a bug](bugs/a-young-table-of-many-fields-exhausts-the-heap.md), and passes with its fix. |

The other 38 were not run on a cluster, where each takes two to eight minutes.

## Cost

`StoreBenchmark`, 400,000 documents in 48 shards, alternately, on four cores of a busy machine. The two rounds differ by more than the builds do, but loading was slower in both.

| | `5c2822c0` | now |
| --- | --- | --- |
| Loading, documents a second | 43,300; 34,900 | 38,600; 32,800 |
| A single put's indexing, in microseconds | 49; 55 | 53; 53 |
| Ranking in one segment | 274; 349 | 309; 409 |
| Ranking after writes | 236; 385 | 318; 290 |
