# What the young documents cost a large node

**The problem.** A node of the yardstick has 2.2 million documents in three large segments. What it took in the last minutes lies in small segments and a write buffer, which every job and every hedge binds too. We wanted that to cost next to nothing.

**That aim is missed.** The changes below save such a node about 4% of its index's CPU. No single structure that we tried beats a few written segments.

## The share

One process ranked 6,000 *unique* queries by turns, on a busy machine. Jobs took each choice of the three copysets in turn, with the node's seventh best hit as their floor. Hedges took one shard of 111, with the second best.

| µs | a job | a hedge |
| --- | --- | --- |
| The large segments alone | 169 | 20 |
| More for a segment of 64,000; 12,600; 1,200 | 10; 7; 4 | 4.7; 3.5; 2.5 |
| More for a buffer of 1,000; 4,000; 16,000 | 5; 10; 30 | 2.4; 3.4; 8 |
| All, with those three segments and the smallest buffer | 193 | 33 |

So the young are an eighth of a job and two fifths of a hedge, and most of it is paid for each segment. In a hedge, loading and binding the words is half of that, passes a third, and windows a sixth.

## One structure

| option | result |
| --- | --- |
| The young table over all 77,000 young documents | They cost a job 34 µs more, as the four segments did in that run, and a hedge 20 in place of 17. Its lists have no order of shards and no tiers, and it compiles the query again. Building it took 15 s. |
| One write buffer for them all | Nearly 2 µs for each thousand documents, and 9 KB of heap for each one |
| One young segment, rewritten at each flush | 30 µs a document, so up to 4 s each time. It pays only with flushes as rare as they now are. |
| Skipping a young segment by each word's highest impact in the hedge's shard | We tried an exact answer that cost nothing. It ruled out 82% of the segments, and saved 3.2 of their 7.5 µs, since the dear queries pass. Looking it up would take most of that. |
| Ranking the young after the large segments, with their bar | 5 µs worse for a job, and 2 for a hedge |
| One large segment in place of three | 1.04, 0.99 and 0.93 for a job of one, two and three copysets, and 1.04 for a hedge |

So **a large store now has no young table.** At least four of six nodes that we looked at had built one in a lull of the writes, and few of their searches used it. Small stores [keep it](dates-and-ties-in-many-shards.md#the-young-table-stays).

## What was changed

| change | by itself |
| --- | --- |
| A search loads words ahead only in segments that have its shards. | A hedge takes 0.94. |
| A buffer's windows are cut down to shards by vectors. | A buffer of 6,000 takes 0.92. |
| A buffer is flushed at 8,192 documents, and not 2,048. A commit that frees little waits until that is near, since each large flush or merge used to set one off, and so made a tiny segment. | In the model below, 1,104 ms a second to 1,057 |
| Searches must have paid 0.4 of a merge, and not 0.7. | From there to 998 |
| With over six small segments and twice as many searches as writes, merges rise towards the priority of searches. | Not timed on a cluster. In the model, merges that take 8 times their CPU time nearly double the cost. |
| Searching a buffer's list for all candidates in step, with no branch (not kept) | 0.98 of the buffer's time |

The model replays flushes, commits and merges with the costs above, and adds up merges and what searches pay above the large segments alone.

| documents; puts, jobs and hedges a second | 2.2 million; 480; 13,000; 17,000 | the same with no hedges | 500,000; 750; 4,333; 0 | 500,000; 1,250; 500; 0 | 2 million; 50; 2,800; 0 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,104 | 839 | 395 | 414 | 104 |
| Buffers of 4,096 | 1,060 | 833 | 369 | 369 | 103 |
| Of 8,192 | 1,057 | 830 | 356 | 349 | 102 |
| **And paying 0.4** | 998 | 795 | 353 | 316 | 94 |
| Paying 0.25 | 966 | 828 | 362 | 300 | 98 |
| Buffers of 12,000, and paying 0.55 | 1,008 | 807 | 347 | 306 | 99 |

Counting expected searches beside past ones gained nothing, and neither did letting a result inherit its source's count.

Two real stores then ran side by side for 520 s, once, with 670 writes a second and 30,000 searches counted. In each, a thread ranked by turns with the young and without. Their hits were equal.

| | before | with the second to fourth changes |
| --- | --- | --- |
| A job, against the large segments alone | 1.194 | 1.185 |
| A hedge | 1.72 | 1.61 |
| Seconds of CPU in puts, flushes, merges and commits | 298 | 273 |

## What is left

The young and their merges are still about a quarter of such a node's work. Half of that is a trade between two things: the largest young segment costs by the root of its size, and taking it in rewrites everything, at 25 µs a document. Only a cheaper rewrite moves that, and its profile is flat. No step has over a tenth but positions, which have a quarter and must be coded afresh because documents are renumbered.

**Wrong guesses.** That the young table only needed to cover more. And that two processes side by side could show 3%: their times for a search differed by 8% where the ratios within each did not.
