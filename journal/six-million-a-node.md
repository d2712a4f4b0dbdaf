# Six million documents on a node

**The problem.** Such a node took [1.19 of `622e13dd`'s CPU](few-large-segments.md#ten-minutes-against-622e13dd), where the aim was 0.65. Its searches also decide how many cores the archive needs.

**Once its merges have settled it takes 0.96, so the aim is missed.** The first five minutes after a load are still worse than that release's. We found one bug, and no change of the ranker that paid.

## Method

`LiveBenchmark` loaded every 33rd of 198 million documents into three copysets of one shard each, with a heap of 4 GB and a disk of 30. The release's own writer made its usual shape of the same documents: three segments of 1.6 million and a fourth of the rest, each with all three shards.

Builds then ranked 6,000 *unique* queries by turns in one process, on a very busy Zen 4, with 2% dead documents and a write buffer. One job in twenty is a pilot's. Ratios repeat within about 2%.
Floors come from a sample of 19 million of the archive's documents. Its best hit stands for the 105th of 2 billion, and its tenth for the 105th of 200 million.

| | `622e13dd` | now | aim |
| --- | --- | --- | --- |
| µs for all three shards, with the archive's floor, each build in its own shape and in huge pages | 390 | 374, or **0.96** | 0.65 |
| µs for one to three shards on the same segments, with the node's third hit as the floor | 368 | 348, or 0.95 | |
| Bytes of index for a document | 1,422 | 1,379, or **0.97** | no more |

Every id and score was equal in the second row. The stores of the first differ by some minutes of writes, so their hits were not compared. No row counts merges.

## What the 1.19 was

| cause | evidence | now |
| --- | --- | --- |
| It was timed while the load was still being merged. | The load left 108 segments, 22 or so for each copyset. The three copysets were then merged one after another, in 5 minutes and 290 s of CPU, against the release's 188 s. Meanwhile a search cost up to twice what it did afterwards. | **Not fixed** |
| The benchmark made a pool of its own, which had no keeper. | Nothing read a merge's result once there was room, or joined its pages. At the end 6.5 GB of the 8.4 were in memory, and half of those in small pages. | It uses the process's pool. |
| A node's own pool could lose huge pages too. | See below. | Fixed |

**Wrong guess: that the ranker had become slower.** The second row of the first table rules that out.

**The aim of 0.65 came from twelve segments against two.** But on a disk of 30 GB `622e13dd` settles in four, so that gain was never there to take.

A load in steps of 30 flushes, once each copyset is large, should leave 13 pieces in place of 22. It would still write each document twice, and was not built.

## Huge pages

A rewritten segment of 2.7 GB does not fit beside its source in 16 GB. So it was read into small pages, and joined later only if the keeper found it still lacking blocks that it then had room for.

In one run an erasure left all three segments in small pages for good: the process had 12.9 GB in huge pages before, and 5.0 afterwards. In a quieter run both rewritten segments were joined within seconds, so it depends on timing. We did not find which order of events the first run had. `BlockPoolTest` has one that failed.

Preloading now takes a huge page at a time, and the keeper joins whatever is whole in a section that lacks nothing.
**Small pages cost 1.09** by turns, and [a quarter on virtual machines](real-machines.md). `622e13dd` has the same fault, but the tables give it huge pages.

## The archive's floor

**With the floor of 2 billion documents, jobs take 0.77 of what they do with that of 200 million.** Most short classes take 0.65 to 0.72, and paragraphs and prefixes 0.9. So a projection from [the tenth](a-tenth-of-the-archive.md) overstates ranking by 30%. It says nothing of the other work.

The tenth's nodes had 11 to 21 segment files, tombstones included. The three that we looked at had 12 GB of disk free, which allows a segment 1.75 million documents, so each copyset stayed in two. One segment takes about 14 GB free.
Three stray segments of 100,000 to 124,000 made a job 1.14 times as dear, with 6% more documents.

## Where the time is

A mean job of two shards reads 5,100 candidates and makes 8,500 look-ups, of which 2,900 find their document. It scores 117 documents, and sums 14,000 postings.

| part | time |
| --- | --- |
| Paragraphs, which are 1.2% of the jobs. Each sums 1.1 million postings at 2.2 ns, and 300,000 words of bitmaps. A loop in C over a hot list takes 1.1 ns. | 25% |
| Look-ups, at about 10 ns | 25% |
| Compiling, loading and binding words | 12% |
| Exact scores | 12% |

The dearest of the other queries mostly meet the copies of a form, and look each up in every list.

## What gained nothing

Rows with † are in the commit "Try eight ways to rank six million documents faster".

| tried | time |
| --- | --- |
| Windows of 32,768; 262,144; a million documents † | 1.05; 1.00; 1.04 |
| Loads from raw addresses, with no checks | 0.98 |
| Touching both lines of a group's lows | 1.00 |
| Batches of 1,024; 2,048 † | 0.98; 0.99. On 500,000 documents with no floor 0.99; 1.00, and on real passages 1.00; 0.98. |
| A check drops the candidates that an earlier pass of its word has had † | 1.00 |
| A bitmap of the candidates that any pass has had, once a segment's look-ups are many † | 0.98, nearly all from a few queries for forms. It is unsound as tried: a candidate that fails a phrase or a conjunction may still be a hit by another clause. |
| Charging passes for their real look-ups; turning to windows sooner † | 0.98 to 1.00; 1.05, though the dearest 32 jobs took 0.8. Paragraphs are left out. |
| Passes that stop halfway between two tiers † | 1.00 |
| Summing with fewer instructions; decoding by vectors first † | 1.01; 1.19 for paragraphs |
| Touching a window's stretch of each list and bitmap just before it is summed † | 0.96 for paragraphs in one run, and 1.08 in another |

What is left is [folding forms](dates-and-ties-in-many-shards.md#forms-are-not-folded), which real text does not repay, and a higher floor.
