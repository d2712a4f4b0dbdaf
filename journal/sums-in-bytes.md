# Sums in bytes, and why a search with no floor did not halve

Search threads take over half of a busy six-node cluster's CPU. Each node ranks 500,000 documents of 500 shards with no floor, and the aim was to halve that.
**It is missed. Short queries take 0.87 to 0.90 of `f12fc68a`'s time, and long ones 0.77.**

## Method

A real node was profiled first, at 500 searches a second with writes, on saturated cores. It had one large segment, one of a tenth, and six small ones. A search took about 370 µs, and ranking 77% of that.
[`compare-builds`](runs/ranking.md#comparing-builds) gives a profile of the same shape, at 100 to 190 µs as the machine's other work allows. So only its ratios are used. They repeat within 2%, and all builds gave the same hits.
With four rounds of warm-up in place of twelve, a ratio of 0.91 read as 0.97.

| name | documents, in six segments and a buffer, with 5% dead | queries |
| --- | --- | --- |
| standard | 500,000 generated ones | the unique mix |
| text | 500,000 passages of the Supreme Court | the same |
| long | 254,000 runs of those passages, of about 450 words | five words or more, with sentences of 10 to 29 |
| full | a shard of 2 million in nine segments | with the archive's floor |

| time against `f12fc68a` | standard | text | long | its paragraphs | full | a hedge | the benchmark game, on text |
| --- | --- | --- | --- | --- | --- | --- | --- |
| AVX-512 | 0.90 | 0.87 | 0.77 | 0.72 | 0.97 | 0.99 | 0.99 |
| AVX2 alone | 0.93 | 0.91 | 0.84 | 0.85 | 1.00 | | |

## The roofline

A load that misses the caches takes 245 ns. One of many independent ones takes 7.4, and a line of a long stream 2.8.
A query of text read 2,300 candidates, made 3,400 look-ups and scored 90 documents. We estimate that at 3,500 lines, or 26 µs, before any instruction.

For ORs, ANDs and Booleans, 39% of the samples lie on 100 instructions, and the rest are spread over 230 KB of code. A query that has just run takes 0.68 of its time.
Two things bound what any better order of work can gain:

| given for nothing | standard | text | long |
| --- | --- | --- | --- |
| A floor of 0.97 times the true 20th score | 0.89 | 0.90 | 0.83 |
| No buffer, and none of the four smallest segments, which hold 3% | | 0.82 | 0.81 |
| Only the largest segment, which holds 88% | | 0.74 | 0.71 |

So stored thresholds of words or pairs could gain a tenth at best, and were not built. Each small segment costs about 5 µs.

## What was kept

The rows are cumulative. Each is one run of the builds of that time, so a step under 2% is noise.

| change | standard | text | long |
| --- | --- | --- | --- |
| Sums of one byte, whose survivors wait and are scored best first; frequencies above 15 read in a batch; bitmaps summed by presence (6dc28f87) | 1.03 | 0.92 | 0.91 |
| Bitmaps summed by their impacts again, with one instruction for 64 documents where there is one (2af42a3b) | 0.99 | 0.90 | 0.82 |
| Hits wait as keys, and ranks are read only for ties; tighter loops over windows and dates (a9a975ba) | 0.93 | 0.90 | 0.78 |
| A prefix or a range may drive a pass, and a pass's last ties no longer end it (5a8a12bb) | 0.93 | 0.88 | |
| Constants that all documents get are left out of the sums, and a pass that overruns is weighed again | 0.90 | 0.87 | 0.77 |

In nanoseconds for a posting, adding with `min` took 1.6 to 2.0, with a table of units 1.05, and with a branch in place of `min` 0.83.

## What did not pay

| tried | result |
| --- | --- |
| Presence and a tier for bitmaps (6dc28f87) | Summing fell to a quarter of a paragraph, but the looser sums made look-ups two fifths of it. It lost with AVX2 too: 0.92 on long, against 0.86. |
| Merging a batch with a flat list, with no presence bits (a9a975ba) | 0.99 to 1.02 |
| Small segments as a group of their own, after the bar is known | 1.00 to 1.04 |
| Forecasting all passes before a dear one ("Try forecasting the cost of all passes") | 0.89 for the queries that end in windows, 1.04 for the others, and 0.99 to 1.05 in all. |
| Scoring a pass's candidates only at the end, under a bar guessed from their bounds ("Try scoring a pass's candidates only at the end") | An OR scores 2.6 batches in place of 4.9, but the lower bar costs as much: 1.00. |
| Loading a few documents' ranks and impacts with their presence bits | 1.00. Two waits in four were saved, so the limit is the number of lines. |
| Summing fewer words after an empty window (eead81b8) | 1.01 on full. The documents that are left rise at a cliff, and not exponentially. |
| Loading short lists whole, and a long window's lists before summing | 1.00, so both were removed. A hedge's paragraphs do need the second: 1.17 without. |
| Other costs for passes, windows, ties and survivors, about 20 settings | Within 3%. |
| The JIT's unrolling, strip mining and limits on inlining | 0.98 to 1.07. One run gave 0.87, and its repeat 1.00. |

## What went wrong

The first version was measured only with no floor, and made *full* 1.21 times as dear and a hedge 1.35 times.
A range that was not yet bound seemed to have no matches, so it drove passes through zones in which every document passes it.
Survivors also waited under a floor that they could not raise, which only put off finding their ties.

Bytes cannot tell apart the scores of "the" in whole opinions, or those of "of" beside a constant. A lone word is now narrowed by its impacts first. It takes 1.6 times Lucene's time there, where it took 1.3.

## The dearest queries

[The hunt](query-hunt.md) on 200,000 passages gave Lucene's answers. Its worst kinds were timed again for longer, once, beside the build before these changes. They move by a quarter from run to run.

| times Lucene's CPU | before | after |
| --- | --- | --- |
| A deep page of titles that tie | 3.0 | 3.5 |
| The same for a keyword | 2.8 | 2.8 |
| Nine of twelve words | 1.9 | 2.5 |
| A filter with two optional rare words | 3.0 | 2.0 |

**The goal of 2 is missed.** With only 60 ms of warm-up for each kind, on two cores, some took 5 to 11 times.

## What is left

Fewer small segments and a floor from the other node are the largest gains in sight. The young table still has its own scorer. Stored prefixes and exact maxima are still untried.
