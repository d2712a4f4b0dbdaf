# Ordered shards, flat lists and more pairs

A shard of 2 million documents cost about 240 µs a query, against a roofline of about 55. A prototype had measured each candidate change, and promised half.
**We reached 0.50 with one large segment, and 0.59 with four. The goal of 0.45 is missed, and so is that of 0.7 for 500,000 documents with no floor, at 0.82.**

## Method

Builds ran in one process, each in a class loader of its own, and took turns on `perf/micro`'s indexes and queries. Each query's time is its best of three rounds.
The machine was a busy AMD EPYC with AVX-512, on which `f9b1651` moved from 170 to 240 µs, so only ratios compare. They repeat within 3%.

The shard has 5% dead documents and a write buffer. *Nine* has four segments of 470,000 documents and five small ones, and *one* has those four merged.
There are 5,000 unique queries. The floor is the second best of 38 million documents, with its id where it ties. Every variant gave the same hits, scores and ids.

## Each change

The rows are cumulative, on *nine* but for the last.

| change | time | by itself | the prototype said | bytes a document |
| --- | --- | --- | --- | --- |
| `f9b1651` | 1 | | | 963 |
| Order by kind and date, with zones | 0.75 | 0.75 | 0.71 | 964 |
| Flat lists and presence bits, with the loops below | 0.67 | 0.89 | 0.84 | 1,144 |
| More pairs | 0.59 | 0.89 | 0.85 to 0.88 | 1,361 |
| *One* | 0.50 | 0.84 | 0.79 | 1,428 |

The third row's segments have eight times the threshold for common words, which stands for the former 127 words.

| against `f9b1651` | AVX-512 | AVX2 alone |
| --- | --- | --- |
| *Nine*; *one*, with the floor | 0.58 to 0.60; 0.50 | 0.59; 0.49 |
| With no floor, as a pilot searches | 0.60; 0.52 | |
| 500,000 documents in 500 shards, with no floor | 0.82 to 0.84 | 0.82 |
| The same, with the order alone | 0.97 | |
| 116,000 real passages in 500 shards | 0.86 to 0.88 | |
| The search benchmark game's queries on those, by geometric mean | 0.97 | |
| *Nine*, not yet rewritten | 0.99 | |

On real text 70 of 6,000 answers differ from `f9b1651`'s, whose default analyzer was another. None differs from `78e2706b`'s.
With no floor, a quarter of the time is exact scoring, and the rest is spread over cache misses that none of these changes removes.

Analysis, buffering, a flush and a merge of a standard document took 88 µs together in place of 77, and of a real passage 68 to 80 in place of 58, in a run so short that compiling is part of it.
Passages take 554 bytes in place of 410. We did not measure a cluster's load.

## Short of memory

**A node that is far short of memory is slower than before, which misses a goal.** One build searched *nine*'s four large segments in each format, from an empty pool, and the last 1,500 of 5,000 queries were timed, once.

| pool | format | misses a query | KB read | µs |
| --- | --- | --- | --- | --- |
| 1,400 MB | former, of 1.8 GB | 3.0 | 57 | 250 |
| | present, of 2.6 GB | 3.8 | 84 | 167 |
| 700 MB | former | 8.2 | 116 | 927 |
| | present | 11.4 | 199 | 1,308 |

The larger pool never filled, and its first row's time includes compiling. A list is read whole when it is opened, and flat ones are nearly twice as long.
Putting that off until the list is first read gave 10.7 misses and 174 KB, too little to keep (the commit "Load a long list only when it is first read"). Reading only the blocks that a search touches is untried.

## The order

Searches do not know the order. They know each zone's least and greatest value, and still check the filter inside the zones that are left.
So several values, missing ones, and a change of `index.sort` need no cases of their own, and the default may follow the data. Bisecting the column would give exact ranges, for some hundred dependent loads a segment.

Rows and sources stay in the order of keys, since walks, copies and backups read them so. A row carries its document's number under its checksum, so that a salvage can apply the mask of dead documents without the index.

A sort against the order would have each match displace the last, so it takes its windows from the end.

## Flat lists

**At first they gained nothing**: 1.02 by themselves. The prototype's machine was limited by instructions, and this one by cache misses.

| then | by itself |
| --- | --- |
| Loading a batch's presence bits before testing any | 0.955 |
| Comparing 32 lows at once, not 16. Ordered documents crowd a term's groups, and each overflow was a binary search. | 0.93 |
| Touching the lows first, and finding a tied floor's rank once for all windows | 1.00; 0.90 for prefixes |
| Working out the units of sums by vectors | 0.94 for paragraphs |
| Screening a phrase with slop by its two rarest words | 0.85 for those |
| 4 to 8 presence bits a posting, not 8 to 16 | 1.00, and 146 bytes less |

Halving or doubling the costs that choose passes, windows and probes moved nothing by more than the noise.

## Pairs

The former writer read the positions of 127 words again, needed documents in their old order, and held all pairs on the heap. Thousands of words would have halved the largest merge.
Now each common word leaves its code in an array of the whole text while its positions are written, and finds there its neighbours among the earlier words. Only that word's pairs are on the heap.
The array takes two bytes a word from the pool, which is 1 GB for a full shard.

With twice the threshold, 500,000 documents took 95 bytes less each, and 4% more time: 24% more for phrases.

## The default total

This is the CPU of `HitSearch` alone, on 500,000 documents with no floor, against no total.

| a node counts to | ranking while it counts | counting apart, if that will end soon |
| --- | --- | --- |
| 10,000 | 1.69 | 1.64 |
| 5,370, as half of 1 million documents | | 1.58 |
| 345, as a fortieth of 20 million | 1.38 | 1.29 |

**The goals of 1.5 and 1.1 are missed.** A query with few matches must find them all, and a phrase of common words reads positions for each that it counts: 7 times the cost, or 3.
Parts count five standard deviations past their share. If their sum still falls short, the coordinator ranks again with no sharing.

## Not tried

Stored prefixes (prefixes are 9% of *one*, half of it the union), exact maxima for ties (tied floors are 27%), and the young table's flat program in large segments.
