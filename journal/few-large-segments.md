# Few large segments, and one rewrite for merging and erasure

## The problem

One segment takes 0.62 of the time of nine, and real nodes kept 8 to 15. Just after a load, their merges took a third as much CPU as their searches.

## What stopped them

`LiveBenchmark` loaded 2.2 million documents in 111 shards into `622e13dd`, with a heap of 6 GB and a disk of 60 GB. It then took 670 writes and counted 8,000 searches a second, on four cores of a busy machine.

| seconds after the load | thousands of documents in each segment and buffer |
| --- | --- |
| 20 | 49 segments, of which one thread was merging all |
| 100 | 1,678, 525, 34, 3, 2, 1, 1 |
| 240 | 1,678, 525, 49, 25, 17, 8, 3, 2, 2, 2, 1, 0, 0, while the two large ones were merged |
| 300 | 2,202, 56, 8, 2, 0 |

| cause | evidence |
| --- | --- |
| A large merge cost 41 µs a document, where 24 was assumed. | Finding pairs and renumbering miss the cache more as the segment grows. Merges took 174 s of CPU after the load. |
| A load left one long merge, and all of its sources were searched until it ended. | The first row |
| A segment could take a fifth of the free disk, and a sixth of all beyond 6 GB. | By arithmetic, 1.8 million documents on a disk of 30 GB, and 1.4 million beside 6 million others. |
| Erasure rewrote a large segment alone, and began its count of searches afresh. | Taking others along would have doubled its cost. |

The heap was no cause: rewriting 1.9 million documents takes 193 bytes each, so 4 GB allow 3 million.

**A wrong guess: that the policy was the cause.** In a model of the steady state, these are the ms a second for merges and for what searches pay above one segment:

| documents; puts and searches a second | 2.2 million; 536; 8,333 | 2 million; 50; 2,800 | 500,000; 1,000; 4,333 |
| --- | --- | --- | --- |
| The former rule | 513 | 95 | 302 |
| The best of six others | 498 | 101 | 299 |
| The former rule, with carrying | 388 | 81 | 265 |
| With carrying, and paying a half; all | 364; 366 | 77; 67 | 253; 268 |
| The same, if a result inherits its largest source's count | 396; 362 | 94; 72 | 265; 249 |

So the gain is in a cheaper merge. We took 0.7, with no inheritance.

## What a segment costs

One process ranked 5,000 queries by turns, for 37 of 111 shards, with the floor of 20 million documents.

| | µs |
| --- | --- |
| A segment of 1.9 million | 90.5 |
| A segment of just those shards, with 646,000 | 86.2 |
| The first, and one of 220,000; of 26,000; of 4,400; a buffer of 1,000 | 102.8; 98.7; 94.4; 94.3 |
| All seven | 127.4 |

`MergePayoff` now prices a segment at 3 + 0.025 √n µs. The former 0.11 √n was a whole search's, most of which a merge does not save.

## Each change

| change | by itself |
| --- | --- |
| **Carrying.** A source with over half of the documents is only renumbered, pairs included, and the others are spliced in. Pairs are found in their documents alone. | 1.3 million taking in 131,000: 35 µs a document before, and 23 to 25. An erasure alone took 19 to 21. |
| An erasure takes the smaller segments along. | It follows from the first. |
| **A segment for each copyset.** | A job takes 0.95, and a document 1,378 bytes in place of 1,433. The three are merged side by side, and each rewrite needs a third of the disk and memory. |
| A load merges 12 flushes at a time, and divides them. | With the last, the shape 730, 730, 642, 86 came 60 s after a load whose merges had fallen behind, in place of 280 s. Merges took 120 s of CPU. |
| A third of the free disk. What a merge has written, and its sources until they are freed, no longer count against puts. | By arithmetic, 2 million documents beside 4 million others on 30 GB. |
| No word rarer than one in 16,000 has pairs. | A segment of 2 million then has the pairs of one of a million. From [earlier figures](full-size-shards.md#pairs) that saves 4% of the memory for 2% of the time. Not timed again. |
| Ids are merged from their segments' orders, with no object for each. | Not timed alone. Collections took at most 11 ms during three large merges. |

A carried segment gets no new common words. So its pairs are found afresh once a word without any is a quarter over the threshold, which takes about a doubling.

A larger segment has a price. A disk that another program fills at once can more easily leave it unerasable. And a node with no spare memory reads the result from its disk for some seconds, so each node draws its own margin, and replicas seldom do that together.

## With 500,000 documents it gains nothing

Both builds ran side by side for 300 s on four busy cores, once, with 1,000 writes a second, one erasure, no floor and one copyset. A tenth of 4,333 searches a second were run, so each found cold caches. The newer build has that day's changes to ranking too.

| | `622e13dd` | now | of real passages, `622e13dd` | now |
| --- | --- | --- | --- | --- |
| µs a search | 456 | 455 | 426 | 417 |
| Seconds of CPU in merges | 49 | 59 | 35 | 36 |
| The load, s | 54.9 | 55.8 | 35.3 | 38.5 |
| Opening the store and one search, s | 0.23 | 0.27 | 0.35 | 0.34 |

**The aims of 0.7 and 0.8 are missed.** No limit binds at this size, so both builds keep a large segment, a middle one and a few small ones. Hits were equal under equal statistics. The builds count 4 of the passages' 55 million words differently, by design. All are one word, "Kaʻahumanu", in four copies of one passage: a new index has [the third reading](the-third-reading.md#the-okina), which stacks two terms for it. This build counts 4 fewer with the former reading, and no other document differs.

A first erasure of 2.2 million was starved by other programs, and its collections grew to seconds. We did not prove that its queued searches were the only cause. With no searches, one thread later erased 20,000 takedowns from all three segments in 66 s, with 74 s of CPU.

## Ten minutes against 622e13dd

Each pair of builds loaded a store side by side, and at once served it for 600 s with one erasure. That was done once, on four cores that the three smaller pairs shared. The newer build is `ec7b0b4c` for 6 million, and for the others a later one with more changes to ranking. Both have [the larger buffers](cost-of-the-young.md).
Only a tenth or a twentieth of the searches were run, so each paid for waking a thread and for cold caches. That pulls the ratios towards 1, and two such processes can differ by 8% for no reason.

| each cell is `622e13dd`, then the newer | 6 million in 3 shards | 500,000, no floor | of real passages | hedges of 5 shards in 500 |
| --- | --- | --- | --- | --- |
| Writes a second | 20 | 1,000 | 1,000 | 1,000 |
| µs a search | 693; 798 | 489; 476 | 454; 431 | 185; 174 |
| Its share of all other work, µs | 40; 77 | 79; 77 | 59; 57 | 75; 77 |
| **Both together; the aim** | **1.19; 0.65** | **0.97; 0.7** | **0.95; 0.8** | **0.96; 0.6** |
| The load, s | 530; 449 | 133; 120 | 83; 85 | 121; 124 |
| Opening the store and one search, s | 10.0; 2.3, on cores that other loads filled | 0.15; 0.17 | 0.19; 0.25 | 0.21; 0.19 |

**All four aims are missed, and 6 million documents are worse off than before.** The hits were equal, but for the passages, whose statistics differ as above. We did not compare those again under equal statistics.

The large store had a heap of 4 GB, 10 GB for its segments, a disk of 30 GB of which it used 19, and its own best hit as the floor.

- **Its load leaves more to do.** `622e13dd` had three segments of 1.6 million a minute later, and had settled after four. The newer build merges 12 flushes at a time, then parts of 650,000 to 880,000, and only then segments of 1.6 million. That is one more pass, and it was still merging after ten minutes: 371 s of CPU against 188, and 195 against 272 during the load. The small steps suit three copysets of 730,000, and should grow with a copyset that is several times as large. That is not built.
- **With as many segments, its searches still took a tenth longer.** They ran beside merges, with little memory to spare, [in a pool that had no keeper](six-million-a-node.md#what-the-119-was).

## Not built

| option | against it |
| --- | --- |
| Threads that share one segment's terms | Pairs need the earlier words' positions, and every offset would have to be moved. Copysets give the same three threads. |
| Masking a copyset in the shared segments, in place of dividing them | It saves one rewrite of a tenth of the documents, but searches would read the masked lists meanwhile. |
| Flushes of a load without pairs | A fifth of a flush, so a twentieth of a load. Common phrases would be very slow in the first seconds. |
| One set of common words for all of a load, so that every merge carries | A flush would write a million tiny lists, and must know the final size. |
| A bitmap of kept documents for renumbering, as erasure had | It cannot place spliced documents. Plain numbers cost an erasure about 1 µs a document more. |

**A load is no faster.** It spends about 43 µs a document on analysis and buffers, and 34 on flushes, and none of this touches those.
