# Erasure on the largest nodes

**The problem.** Under steady takedowns each pass rewrites all that a node holds. At 48 million copies one thread would take 1,070 of its 1,800 s, and the heap for merges held only one of the largest segments, so cores added nothing. On 27 machines a pass was also blamed for a second of missed searches.

## The margin

| option | verdict |
| --- | --- |
| Segments of a third of the heap | Not built. Every search would pay for three times as many. |
| A larger default heap | Not built. It would take the index's memory from nodes that were sized already. |
| **A late pass may take twice the heap of a merge** | Chosen. One segment was allowed as much already. |

`ErasureBenchmark` had 2 million documents in three segments, of up to 790,000, which is about the largest for its heap of 1.4 GB. On four busy cores with no searches, passes took 41 and 45 s before, and 31, 25 and 30 s after. The third segment has no partner, so sixteen should gain more.
Full collections during a pass found at most 174 MB alive, where one merge may have 220. A segment that is only renumbered needs far less than its estimate. Segments of 3 million were not run.

Health now warns once a pass has taken two thirds of its time.

## The burst

`perf/scripts/erasure-pass` ran three nodes on four busy cores, with 300,000 documents each, 150 queries a second and a pass a minute. Their memory was too small for a segment beside its rewritten copy. One run of 120 s each:

| | seconds with 1; 2 nodes rewriting | median p99 with 0; 1; 2 | worst second's p99 | missed |
| --- | --- | --- | --- | --- |
| Before | 24; 18 | 6.5; 7.6; 9.9 ms | 53 ms | 0 of 18,059 |
| Racks in turn | 63; 0 | 6.8; 7.5 ms | 45 ms | 0 of 17,942 |

**The worst seconds come when the new segment takes over with cold pages:** most of them had reads of the disk. That is one node's matter, and searches can go round one node. But nodes that started together made their passes together, so each rack now begins in its own part of the period. The cold seconds themselves remain, unless memory has room for both segments.

**The burst on 27 machines was not reproduced.** Those had memory to spare, and the 50 s before that pass missed as many searches, so pauses may explain it. By the code, no fsync or unmapping is on a search's path.
A run with 600,000 documents told nothing: the four cores could not compile, search and rewrite at once.

## The wear

It is the node's bytes for each pass, so only fewer passes lower it.

| option | verdict |
| --- | --- |
| A pass in each three quarters of the period | Saves a third, and halves the margin. Rejected. |
| The same only where passes are quick | Saves nothing on the large nodes, where wear matters. |
| **No whole pass for a shard that begins to serve** | Chosen. Each new index or moved shard made a node rewrite everything. It still does if a pass is due within half a period, which a partial one could hold up. |

So the steady wear is unchanged, and [the manual](../docs/operations/sizing.md#erasure) gives it.
