# Dates and ties on a node of a hundred shards

**Problem.** Searching is the one limit of a 27-machine cluster, and the aim was to halve it. Earlier work had timed one large shard, or 500 tiny ones. A node of that cluster has 2.2 million documents in 111 shards.
**With the same segments it now takes 0.83 of `622e13dd`. A hedge, 500,000 documents and real passages gained nothing here.** [Fewer segments](few-large-segments.md) are apart from all these figures.

## Method

`compare-builds` took turns on 5,000 *unique* queries, on a busy machine. Two copies of one build differ by up to 2%, and by 3% on paragraphs. Every id and score was equal.

```sh
perf/scripts/ranking --dir D --docs 2200000 --shards 111 --segments 88,10,1.2,0.4,0.2,0.1 --archive 20000000 --queries 5000 --save SEARCHES
```

The searches of fewer shards are the same ones with other sets of shards. Rows with † are from before the last commit, which moved the first row by 0.01.

| against `622e13dd` | time |
| --- | --- |
| All 111 shards, with the pilot's floor | 0.83 |
| Those with a filter on dates; with thousands of ties; paragraphs | 0.67; 0.66; 0.80 |
| 37 shards, which is one copyset of three; with AVX2 †; with an exact total † | 0.91; 0.89; 0.89 |
| A hedge of one to three shards † | 0.97 |
| 500,000 documents in 500 shards with no floor; a hedge of five of those | 1.01; 1.00 |
| 106,000 real passages with no floor | 1.02 |

## Where the time was

| way through the ranker | queries | time |
| --- | --- | --- |
| Passes alone | 91% | 44% |
| Paragraphs | 1.3% | 23% |
| Windows, after a pass had met ties | 5% | 20% |
| Windows, after passes had spent their budget | 3% | 13% |

A filter on dates made a search 1.7 times as *dear* as none. It leaves a piece of each kind in each shard, some 500 ranges, and everything was paid once for each.

## What each change gained

| change | by itself | kept |
| --- | --- | --- |
| Zones are compared 32 at a time, as places among 2,048 values. A pass finds a candidate's range in a bitmap. A window spans gaps, and long lists are read only in its `Stretches`. Tie winners are listed once for all windows. (`d3025fe0`, timed together) | 0.86; 0.62 with dates; 0.97 with no filter | yes |
| A model drops ties inside passes, whatever their number | 1.04 for tied searches | no |
| The same only up to a look-up for each 40 documents, with ties removed before sums, and small segments left to passes (`2f0af705`) | 0.95; 0.74 for tied searches | yes |
| A larger budget for passes once they have a model | 1.01 for tied searches, and 1.10 when timed with a second change | no |
| Scoring up to 6,000 ties in a pass, not 1,200 | 1.01 | no |
| A check drops the documents that an earlier pass has had | Nothing that showed | no |
| Windows that begin at multiples of 65,536; other costs of gaps, segments and survivors | 1.00; 1.00 | no |
| Raw addresses, with no check that the memory is open | 1.00 | no |

Windows take about 0.9 ms in 2 million documents, for 1,500 ties or for 50,000. A model in a pass takes about 15 ns a tie, and as much again for each word. So each wins at one end.

The first form of the two kept changes cost real passages 5%: short titles tie by chance, and got models that spared too little. A model now needs half of a batch and 500 candidates. Paragraphs with no filter still pay about 4% for looking for stretches.

## What else there is to gain

| given for nothing | time |
| --- | --- |
| A perfect floor | 0.83 |
| No buffer, and none of the four smallest segments, which hold 2% | 0.88 |
| Prefixes that cost nothing to expand, by the profile | 0.97 |

**A job's cost is far from linear in its shards:** about 32 µs for one to three, 118 for 37 and 205 for 111, in separate runs. So three jobs for a node's three copysets cost 1.7 times one. Sending a query to as few nodes as possible would gain more than anything above.

A paragraph's sums are a quarter flat lists and a fifth to a quarter bitmaps, which wait for memory. Opening a term's postings only when a pass needs them was estimated at 4% of a hedge, and not built.

**A wrong guess.** A real node's profile had 10% in the check that a memory segment is open. That is only where the profiler books the wait for a load.

## The young table stays

The plan was to delete it if a leaf of 50,000 documents were no worse off. These are medians of three runs of `perf/scripts/leaf` by turns, on a machine with no other work. The second build has the new merges, and never makes a table.

| µs a query | `622e13dd` | with no table |
| --- | --- | --- |
| At 25,000 a second: all; searching | 27.9; 20.1 | 35.0; 25.1 |
| The last step at 8,300: all; searching | 43.8; 26.2 | 57.3; 32.0 |

So it stays, and with it a second ranker and scorer. It cannot grow into the large segments, since it has no order of shards and takes 5.6 KB a document. Scoring its survivors with the matchers would remove about 250 lines, and add a binding to each search that has a hit. That was not built.

## Forms are not folded

Folding had gained a quarter on generated text. In real text, these have the length of an earlier one and differ from it in at most 12 places, and a fifth of their words:

| real text | copies | largest family | share of all words |
| --- | --- | --- | --- |
| 11,300 opinions, laws, orders, speeches and news items | 332 | 36 | 0.2% |
| 104,458 paragraphs of those | 3,592 | 230 | 1.5% |
| 106,463 passages of 110 words | 632 | 36 | 0.4% |

Ties that windows must remove are under 2% of the passages' time, so no folding could gain a tenth. This text has no docket filings, which would have more forms.

## Behind a dear search

A second thread is woken only for half a millisecond of waiting work, counted at the mean. So a short batch stood behind a paragraph of 5 ms while other cores were idle. A search that has run for 1 ms now wakes one (`ce8022a8`). Its effect on a cluster was not timed.
Sending the dear search to the back was not built: paragraphs are over 1% of queries, and each would then stand in a long queue twice.
