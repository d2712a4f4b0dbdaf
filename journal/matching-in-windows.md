# One matcher tree over windows of bits

## The problem

b975c48 had a fast ranker for plain queries and Lucene, shard by shard, for the rest. One `-word`, a prefix or a total cost a hundred times the CPU, and `title:v` read every tied row.
A result page needs the exact set of matches, which a ranker that only nominates cannot give. So the question was whether one evaluator could serve both needs without losing the ranker's speed.

## Options

| option | for | against |
| --- | --- | --- |
| Passes driven by one word at a time over all segments, as in b975c48 and the prototype | The bar rises at once. The lowest median. | It gives no match set, so totals need a second evaluator. Its scorer reads rows, which are long on real text. |
| **Windows of bits in document order, narrowed by a tree that is told the score to reach** | With no bar it leaves the matches, so one tree serves ranking, totals, facets and sorts. | The bar rises slowly, and each window has a fixed cost. |

Only the second was built. The first is b975c48's, which the benchmark can time in the same process at 80f8ec7 (`--derived`).

## What the measurements changed

Mean µs of thread CPU on 500,000 standard documents in five segments, on a busy machine, so only figures of one line compare well.

| step | before | after |
| --- | --- | --- |
| Score the survivors in batches, clause by clause, not one document at a time (f3266b5 to 80f8ec7): all queries | 819 | 358 |
| The same with an exact total | 2,639 | 594 |
| Add up postings when more than four clauses are essential: a pasted paragraph | 24,484 | 4,286 |
| Short lists inside the dictionary, and smaller buckets of prefixes in the buffer: lawyers' queries on 5 of 500 shards of real opinions | 600 | 222 |
| Score a window's few matches without pruning them first: totals on real passages | 397 | 347 |

The first version was estimated at 10 ns for each document scored and took 200. An OR scored only 690 documents, but each waited in turn for its impact, its lengths and its id.
In a batch those misses overlap. The same rewrite made each clause score in one way at three precisions, in place of a scorer and a bound.

Pasted paragraphs have [a journal of their own](long-disjunctions.md). MaxScore runs over the flattened leaves, not the clauses as written. As one clause, `title:the` and `body:the` have the high bound of the first and the long list of the second.

Two later changes came from listing the queries that did worst beside Lucene. Counting a phrase a word at a time over 64 documents took a fifth off phrases' totals.
`rare -word` in `simple_query_string` gives one score to most documents and took up to 10 ms, so such documents are now dropped by id. Dropping them before the other clauses had narrowed the window made prefixes 2.6 times slower.

## What did not pay

Each was timed in one process, alternating with the code without it, or in two side by side, and moved the mean by about 3% or less.

- Loading all of a query's dictionary slots in one loop before looking any up.
- Filtering lists by impact with vectors.
- Guessing a place in a list from its density before galloping.
- Listing a window's occupied words without branches, and copying bitmaps before joining them.
- Smaller batches, and slices that grow eightfold instead of fourfold.

Huge pages gave 3% on full searches and 10% on searches of five shards. On ext4 with Linux 7.3 it is enough to write the file 2 MB at a time.
They were left out, since a node short of memory would then evict and read 2 MB at a time.

After those the profile was flat, with no method above 9%. What is left is memory latency.

## Ties

A rank of each id in its segment was planned, and not needed. Ids ascend within a shard, so once one document loses a tie, the rest of its shard does too.
The bound from impacts and lengths is computed with the scorer's own operations, so it equals the score of a copy of a form, and that copy is dropped before its positions are read.

## Where it loses

On the wide mix its mean is below the old ranker's, but that comes from paragraphs and ties. Its median is about twice as high (169 µs against 66, and 151 against 73 on real passages).
On a shard of 2 million documents and the narrow mix it takes 2.1 times the old CPU with no floor, and 2.4 times with one: see [the record](runs/ranking.md).
The target there was a quarter of the old ranker's time with no floor, and with a floor this takes 0.7 to 0.9 of it. That target is missed, and the prototype was far closer to it.

The cost of a window does not fall with the number of candidates, and 2 million documents are 31 windows. So the best hits are now found [in passes](ranking-in-passes.md), and windows rank only what is too dear for those.
