# Recent changes instead of a refresh

## The problem

An acknowledged write must be searchable at once. An update followed by a Lucene refresh costs 1.2 to 2.8 ms (the design's figure, not
measured again), which is 4 to 8 cores of a node at 3,000 writes a second.

## Options

| option | cost | verdict |
| --- | --- | --- |
| A refresh for each batch of writes | A node's 500 shards get 6 writes a second each, so batches hold one write. | No better than a refresh for each write. Not built. |
| A small index in memory for each shard | 500 more dictionaries for every search to look in. | Not built. |
| One index in memory for the node, with each document's shard beside it | 57 to 80 µs to apply a write, with analysis, compression and the derived postings. One more leaf for a search. | Chosen. |

## Masks

A snapshot is immutable, so "one version of each id" needs no argument about timing. A mask is a bit set in pages of 512 bytes, and hiding a
row copies one page and the page table. Copying a whole set would be 250 KB a write for a shard of two million documents.

A segment has **three** masks, and the first sketch had one. Suppose a merge drops a row because a recent change supersedes it, a commit
follows, and the process dies. The recent change is lost. If it had not reached the log either, the id is left with no version, although the
old one was acknowledged long ago. So merges and commits go by a *settled* mask, which holds only what other segments supersede.
`DurabilityTest.aCrashNeverLeavesAnIdWithNeitherItsOldVersionNorItsNewOne` is that case.

Reads of heads go through the snapshot too, though the map of recent ids is concurrent and could answer sooner. A replica that saw a head
before its snapshot was published would skip the change, move its cursor, and prove itself fresh without it.

## Finding an id

A Lucene term for each id would cost a dictionary look-up in every segment, and a map on the heap would have to be rebuilt at each start.
Each segment has a hash table in its file instead: 12 bytes a row, no heap, and one cache miss for an id that is not there.
Reading the heads of a write costs 7 to 14 µs, most of it waking a thread.

## Where a write's time went

One node with 500 shards, loading 500,000 standard documents (`StoreBenchmark`). The machine was busy with other work, at a load average of
30 to 75 on 32 cores, so differences under a fifth mean little. Microseconds of processor time for each document:

| commit | apply | of that, the recent index | the derived postings' tail | analysis | fold |
| --- | --- | --- | --- | --- | --- |
| 6609180, first version | 103 | 58 | not yet there | 23 | 73 |
| aed87ae: misses overlapped, ASCII cut without Lucene, huge pages | 77 | 20 | 20 | 16 | 47 |
| 46b3e18: terms spelled out in their hash slots, postings in pages | 67 | 13 | 13 | 19 | 49 |

**A wrong guess.** We expected tokenizing to be the largest cost, and about 7 µs to add a document. Adding took 58 µs: 135 distinct terms, each
with four cache misses in a row, in an index of 150 MB. Taking each step for all of a document's terms before the next step lets the processor
overlap those misses.

**The ASCII tokenizer gained less than hoped**, about a quarter of analysis. What is left is hashing each token into the document's own dictionary.
Its fuzz test found that Lucene drops up to 255 characters of a text that ends in half a surrogate pair. We do the same, to keep equal scores.

**A document is still inverted twice**, for the recent changes and for the derived postings' tail. Sharing the tails would save 13 µs, but they take
more memory for each document, so folds would be smaller, and Lucene's path would depend on an index that may be evicted. The first inversion
now runs outside the ledger's lock (46b2d53), so the two overlap.
