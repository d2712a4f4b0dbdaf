# Where a bulk load waits

At `b975c48`, on six cores, most takedowns beside a load failed, searches were half empty, and bulks within the stated limits killed nodes.

## The cause

A whole bulk entered the replicas at once. Its 43 MB went into the links, the log and the index in order of arrival, and a takedown went behind them.
A store that had no reply after 400 ms was encoded and sent again, to every replica that had not answered, so the slower a node was the more it was sent.
Whichever replica was last got a mark, and could answer no search until it had indexed the backlog. Each queue had a limit, in raw bytes and without regard to the heap.

## What we chose

The load waits where waiting is free: in the sender's socket, and then in the coordinator, where a write can still be refused for certain.
A put holds its place in a small window until it is searchable. So nothing above the index has to estimate what a document costs: a costly one holds its place for longer.
The limits are in [overload.md](../docs/overload.md#bulk-loads).

A removal still met the puts ahead of it whenever the index waited for a fold, which takes seconds. Three ways past that were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Keep puts out of the log until the index has room | The store would have to predict its own waits, and one 32 MiB document would still hold up the frames behind it. |
| A second log for removals | Positions, marks, cursors and the stored format would all double. |
| One log, in which removals are indexed and confirmed by themselves | Chosen. A confirmation may now name a position beyond the searchable end. |

That last point has a trap. A proof by a peer follows the peer's log to its end, and would miss the takedown beyond it. So a follower's request now waits for every confirmed frame.
`BulkLoadTest` and the mutant `peer-proof-misses-early-removal` hold that rule.

A longer default timeout for bulks would have been simpler than restarting it on progress, but a bulk without a majority would then have hung for a minute.

## The window was not enough

With it no item failed and no node died, but searches were still missing. These are trials of `benchmarks/bulk-load` on six cores at 1,500 searches a second, one run of 14 s each, three clusters at a time on one machine, with the query path of `b975c48`.
Each cell gives the share of removals and of searches that were in time.

| beside the window | `load` | `numbers` |
| --- | --- | --- |
| No thread priorities at all | 89.0%, 71.9% | 94.4%, 64.4% |
| Searches at full priority, short turns for all threads (P) | 97.5%, 92.3% | 98.7%, 95.6% |
| 80 ms for the controllers in place of 25 (E) | 99.95%, 42.2% | 98.4%, 89.5% |
| E, and a window of 64 KiB | 100%, 100% | 99.97%, 99.76% |
| E, P, and one thread each to analyze and to fold (T) | 100%, 100% | 100%, 99.99% |
| The same again, with T only while searches come and E only after an answer | 100%, 100% | 100%, 99.89% |
| That with searches 2 below full priority and the usual turns | 100%, 99.71% | 99.73%, 99.63% |

E cut the proofs by a peer from about 300 to 3, and the declined proofs with them. Such a proof needs the peer's whole backlog, so it is slowest just when a busy machine makes the controllers late.
The rest was want of processor time: priorities cannot help while a low-priority thread holds up a safepoint. T won over the small window because it costs nothing when nobody searches, where a load ran at 13 MB/s against 5.

## Wrong guesses

- We read the first trial on each fresh virtual machine as a result. Whatever its settings, threads took 200 to 500 ms to reach a safepoint, and a few percent of removals were late. Later trials on the same machine took under 100 ms. We take the cause to be memory that the host had not yet backed. Those trials are left out above, and the published figures touch the machine's memory first.
- We thought that the index already counted by analyzed size. For tables of numbers it counted a fraction of what folding and packing then took. With 2 GB, 1.2 GB was live and each node had full collections, some two in a row. Charging for terms beyond what prose has brought that to 0.7 GB and none.

## The result is a miss

The trials above were of the index and the query path of `b975c48`. Both were replaced before the [comparison of three runs](../docs/performance-loads.md), in which 96 to 100% of removals and 94 to 100% of searches were in time.
Removals and searches have the same tail, of 300 to 600 ms, with few marks or proofs by a peer, which points to whole nodes stalling and not to a queue.
Collections took 3 to 9 s of each run over the three nodes, against 1 to 3 s in the last trials, and the machine's host was busier. We have not told those two apart.
The next things to try are less garbage that survives in the new store, and the 64 KiB window while searches come.
