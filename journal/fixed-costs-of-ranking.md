# Ties, totals, and what a ranking's fixed costs are

**Problem.** On one machine, ranking took half of the CPU, and merges up to a fifth. **These changes take 3 to 5% off a ranking, and nothing off a full-size shard's. The merge policy did not move.**

## Method

A real node of 500,000 documents with writes had the profile of `compare-builds`, so that was used: segments of 395, 63, 16, 16, 4 and 4 thousand, a buffer of 2,000, a tenth dead, and 6,000 *unique* queries.
The machine was busy, and the same build took 104 to 165 µs. Ratios move by 2% from run to run, which is as much as most changes gain. The hits were equal in every comparison that kept the limit of 20.

## Against `f9b1651` itself

Earlier figures were products of two ratios. `perf/micro/f9b1651.patch` lets that release take turns in the same process. These are three runs at `6fcd6a71`.

| CPU | runs | target |
| --- | --- | --- |
| 2 million documents in nine segments, with the floor and without the pilot | 0.558, 0.556, 0.529 | 0.45 |
| 500,000 with no floor | 0.693, 0.715, 0.694 | 0.7 |
| 116,000 real passages with no floor | 0.820, 0.843, 0.827 | 0.7 |
| A hedge of 5 shards in 500 | 0.888, 0.890, 0.931 | 0.4 |
| The search benchmark game on those passages, by geometric mean | 0.93, 0.94, 0.94 | 0.71 |
| Counting to 5,370, against no total (`perf/scripts/searcher --totals 5370,345`) | 1.57, 1.57, 1.58 | 1.5 |
| Counting to 345 | 1.26, 1.27, 1.27 | 1.1 |

A whole one-core leaf took 47 µs against 73, or 0.65, in one run of each. It completed all of 25,000 a second, and `f9b1651` a third.
Hits were not compared on real text, where the two default analyzers differ.

## Where the time is

Half of the queries are plain words that need only passes. A regression on counts splits their 50 µs:

| | each, ns | in all, µs |
| --- | --- | --- |
| 5 words, compiled and bound in 7 segments | 1,580 | 8 |
| 15 batches of candidates | 650 | 9.5 |
| 55 look-ups of a batch in a list, 22 of them for one or two documents | 215 | 12 |
| 6 batches scored | 1,090 | 6 |
| 2,100 documents looked up, and 66 scored | 4; 78 | 13 |

So over half is paid for each call and not for each document, and a call costs about one cache miss. The 5% of queries that meet thousands of ties took 17% of all time, and paragraphs 15%.

## Each change

Changes that share a row were timed together.

| change | time | kept |
| --- | --- | --- |
| A pass gives up among ties after 48 scores and not 512; the ids of tied hits are loaded together | 0.990 | yes |
| It gives up so, and first ranks the segment's lowest ids, whose bitmap spares windows the ranks of the others | 0.98; 0.93 for ANDs | yes |
| A rare filter is checked before optional words; windows score fewer ties before they make a model | 0.992 | yes |
| A tier's candidates are scored from the tier; the ids as above | 0.983 | yes |
| A pass loads its short lists ahead in whole searches too | 0.983 | yes |
| A look-up loads impacts together with the lows | 0.981 | yes |
| `Postings` as a class; the cost of summing worked out only when needed | 0.996; 0.986 for a hedge | yes |
| Each segment weighs more in a pass, and adds to the cost of windows | 0.995, also for a hedge | yes |
| Up to 2, 6, 16 or 48 documents looked up one by one, with no batch | 0.995, 0.998, 1.025, 1.075 | no |
| Loading the checked words' short lists ahead; ranks with presence bits; norms before scoring | 1.00 to 1.02 | no |
| A smaller first batch for paragraphs; windows of half the length | 1.03 to 1.04 for paragraphs | no |
| Four settings of the JIT's loops and inlining | 1.00 to 1.13 | no |

**The wrong guess** was that small batches pay for entering and leaving loops. With no loops they cost the same.

The lowest ids also made a later page of ties three times as dear, since earlier pages have had those ids. Such pages now skip that step, and a long list of hits takes its ties in larger batches. That page takes 0.89 of Lucene's CPU, against 0.70 before any of this and 2.2 in between.

## Merges

`MergePayoff` charges a segment its whole cost, though merging it saves much less. These are µs for the same documents:

| one segment, no buffer | with the buffer | a fifth apart | that in two | in three, two of them small | in five |
| --- | --- | --- | --- | --- | --- |
| 97 | 104 | 118 | 124 | 128 | 141 |

So one more segment wastes about 4 + 0.02 √n, where the rule takes 2.5 + 0.11 √n. We expected the rule to merge far too eagerly. But in a model with the measured costs, a node with 1,900 puts and 6,667 searches a second spends 64 µs a search on merges and waste under the present rule.
It spends 63 to 70 with the corrected rule at any margin and fan-in that we tried, and 61 with a buffer of twice the size, whose dearer searches the model leaves out.
Merges are 35 of those 64, so what a benchmark sees beyond that is probably the rewriting of its load.

## Totals

A search with a total now ranks as one without, and then counts. So it can use the young table and remembered rankings, and one with fewer matches than hits needs no count.

| against no total | to 5,370 | to 345 |
| --- | --- | --- |
| Counting first or meanwhile | 1.63 | 1.29 |
| Ranking first | 1.61 | 1.30 |
| And probing a long list for a sparse window, with no second prefetch (not kept) | 1.59 | 1.29 |

Phrases are over half of the excess, since each counted match needs its positions. Trying a document's first starts apart only while most documents match saves up to 12% of a common phrase's count. Trying two words that are not neighbours first saved nothing.
Ranges alone, patterns, ids and slop cost up to twice as much in two scans, so they still rank while they count.

## The worst queries

These are times Lucene's CPU, in [the hunt](query-hunt.md) on 116,000 passages, where the young table is built: one run before, and three with the ranker of `e06eeaf4`. None of 777,012 answers differed.

| kind | before | after |
| --- | --- | --- |
| A filter with optional words | 3.5 | under 1.8 |
| Eight required groups | 3.4 | under 1.8 |
| A later page of title ties | 2.4 | 1.0 |
| One common keyword | 2.9 | 2.8 |
| 10,000 hits within ties | 2.8 | 2.9 to 3.2 |

The table now gives a query back before it scores thousands of survivors, and sweeps a long query once and not for each trial. **The target of 2 is still missed**, by four or five of 249 kinds.

## What is left

A node with half of the shards is asked for all 20 hits. Asked for 16 it takes 0.945 of the time, and by the binomial law 0.4% of queries would have to be asked again. The coordinator has no such retry.

## Comparing a build with release 0.2

For 0.2, apply `perf/micro/f9b1651.patch`. Its `SEARCHES` is a text file with the options of `ranking`, its own `--dir` and no `--save`. For `--archive`, copy the `archive-*` folder there.
