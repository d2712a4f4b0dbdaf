# Hunting for the worst queries

The standard workload is the one that the engine was tuned on, so it cannot show where the engine is
slow. The target is at most twice the CPU of one merged Lucene index for any query. The first hunt was made
from the API's manual alone, without reading the ranker. It found dozens of kinds at 3 to 400 times, and one kind of phrase that got wrong answers.
**The target is still missed**: on each corpus 2 to 7 of 249 kinds take over twice Lucene's CPU, and the worst 4.3 times.

## Method

```sh
bin/hunt-benchmark --dir /tmp/indexes --text passages.ndjson --docs 250000
bin/hunt-benchmark --dir /tmp/indexes --text passages.ndjson --shape forms --only '.*/next' --millis 1000
```

`hunt-queries.txt` in `microbench` holds the queries. With their sorts, counts and facets they make 249
kinds of search. Each goes through the real parser, and then by turns to a node's real store and searcher
(500 shards, one thread) and to Lucene. Ids, their order, scores to the last bit, totals and facets must
be equal, or the command fails. The words are drawn afresh for each search, and a first round is untimed.

Lucene has one segment, only live documents, no query cache, and its documents in order of id, so ties
cost it nothing. The times are thread CPU. Ours include the scheduler and making each hit, but not the
round for term statistics, which the command prints apart. There is no score floor and no text is fetched.

| corpus | documents |
| --- | --- |
| plain | 250,000 passages of US Supreme Court opinions (CourtListener), with generated dockets, parties and page counts, as all below have |
| forms | 200,000, of which nine in ten are one of 20 form letters, on three dates |
| skewed | 200,000, from 8 characters to a hundred passages long |
| deleted | 200,000, of which two in three are deleted. The store is free to merge them away meanwhile. |
| votes | 100,000 roll calls made of five words |
| opinions | 20,000 whole opinions |

## A wrong answer

A sloppy phrase in which two or more different words each repeat could differ from Lucene in scores, order
and total. `"to be reversed and that the cause be remanded to that court"~20` scored one passage 6.892,
and Lucene 6.909. With five words in the vocabulary it is common, and one total was 487 against 488:

```sh
bin/hunt-benchmark --dir /tmp/indexes --text passages.ndjson --docs 3000 --shape votes --only 'slop.*'
```

It accounts for all 61 differences in the first run's 403,919 answers, and all 43 in the second's 312,808.
No phrase with just one repeated word differed. The cause is not confirmed. A guess is the order in which
Lucene puts repeated words back into its queue. Since `b896112` such phrases run on Lucene's own matcher
(`RepeatingPhraseCounter`), and the command above finds 0 differences in 5,664 answers.

## What was slow, and why

At first 17 to 50 kinds on each corpus took over twice Lucene's CPU. Nearly all had one cause. Lucene's documents are in order of id, so a tie never beats
an earlier hit, and it stops after 20. Ours are in order of shard and then id, so that a shard is a range. Each of 500 shards could then win a tie, and each win read an id.

| problem | design | verdict |
| --- | --- | --- |
| Ties | Compare ids, and skip the rest of a shard at its first loser (85e9080) | The *before* column. It still reads an id in every shard. |
| | Store each document's rank by id, and the inverse. A segment's hits are a heap of longs (82b3874) | Kept. 4.5 bytes a document in a segment of 250,000, and 1.1% of the engine's CPU in a load (one profile). |
| | Where all matches tie, try documents in order of id until there are enough (82b3874) | Kept for common matches. For m matches of n it takes 20 n / m tries and windows take m ranks, so neither is cheap in between. |
| | Drop in bulk the documents with the bar's length and impact (a87a2f8) | Kept. Impacts alone cannot tell a tie from a slightly better score. With it `title-ties/next` on the forms fell from 3,264 µs to 262, in one run each, and later rose again: see below. |
| | Find a floor's or another segment's rank by binary search, after 16 comparisons (82b3874) | Removed in 915cbcc. On 27 nodes it was 6% of searching, all cache misses. Each comparison now settles all ranks on one side of it. That was not timed there again. |
| | Number documents by id | Not built. A hedge for five shards would read all 500, and moving a shard would read the whole segment. |
| Sorts | Values and ids for every match that passes the first key (85e9080) | Replaced by rows of integers within a segment. Keywords also narrow by their postings. |
| | All documents in order of date, for newest first | Not built. With ranks for the ties, the range bitmaps already give 0.1 to 0.3 of Lucene's CPU for common words on the plain corpus. |
| Short ranges | 64 bitmaps, and a lookup for each document of the outer parts (85e9080) | One day looked up a 64th of the segment. |
| | 32 bitmaps, and each block of 65,536 documents in order of value (82b3874) | Kept. The order takes the 4 bytes that the bitmaps gave up, and 0.6% of a load. By blocks, a window needs no state and no sort. |
| Unique facets, wildcards | An object for each bucket, a copy of each term | Replaced by counts by ordinal, and a copy of each group of 16 terms (490b7af). |
| 10,000 hits | Five dependent cache misses for each hit | Rows are read 64 at a time, and give the id and shard too. |

## CPU

Before is 85e9080 and after is 915cbcc, which also has the ranker's passes. They ran by turns, three times each, on two cores of a busy machine, with `--only` naming these kinds and
`--millis` 350 or 600. The ratios are the lowest and highest of the three, and the times are their medians in microseconds.

| kind | corpus | ratio before | after | ours before | after | Lucene |
| --- | --- | --- | --- | --- | --- | --- |
| everything/dockets | plain | 11.2 to 37.3 | 1.3 to 1.8 | 304,448 | 14,862 | 9,065 |
| keyword-ties/deep | plain | 15.2 to 17.4 | 1.6 to 2.2 | 24,726 | 3,082 | 1,665 |
| everything/deep | plain | 9.9 to 12.2 | 1.1 to 1.1 | 24,346 | 2,328 | 2,073 |
| title-ties/deep | plain | 9.5 to 11.2 | 4.2 to 6.1 | 25,373 | 15,049 | 2,893 |
| one-day/top | plain | 7.9 to 9.1 | 1.8 to 2.1 | 293 | 69 | 34 |
| filter-and-optional/top | plain | 7.3 to 9.7 | 1.4 to 1.6 | 1,676 | 162 | 105 |
| pages-exact/top | plain | 7.6 to 8.7 | 1.4 to 1.5 | 227 | 32 | 23 |
| pages-300/top | plain | 6.8 to 7.4 | 0.9 to 1.0 | 30,873 | 3,497 | 3,351 |
| days-50/top | plain | 3.8 to 7.1 | 1.4 to 1.4 | 12,842 | 1,490 | 1,051 |
| keyword-ties/top | plain | 5.5 to 6.1 | 1.7 to 1.8 | 122 | 46 | 27 |
| litigant/top | plain | 4.5 to 5.2 | 1.6 to 1.8 | 99 | 43 | 27 |
| docket-suffix/top | plain | 3.9 to 4.4 | 1.4 to 1.9 | 25,069 | 9,521 | 5,037 |
| one-day/newest | plain | 4.2 to 4.4 | 1.8 to 2.0 | 233 | 105 | 55 |
| everything/by-kind-and-date | plain | 2.8 to 3.3 | 0.9 to 1.0 | 22,065 | 6,900 | 7,060 |
| one-word/deep | plain | 2.4 to 2.9 | 1.3 to 1.6 | 19,925 | 11,192 | 7,616 |
| stop-word/by-party | plain | 1.6 to 2.9 | 0.4 to 0.4 | 5,192 | 972 | 2,495 |
| wildcard-marks/top | plain | 1.8 to 1.9 | 1.5 to 1.8 | 869 | 642 | 396 |
| stop-word/newest | forms | 16.5 to 19.9 | 1.7 to 1.8 | 2,927 | 199 | 112 |
| title-ties/newest | forms | 16.5 to 20.2 | 1.8 to 2.0 | 3,251 | 188 | 96 |
| title-ties/top | forms | 10.5 to 11.1 | 0.7 to 1.2 | 1,145 | 73 | 113 |
| title-ties/next | forms | 8.4 to 9.4 | 9.6 to 10.5 | 1,444 | 1,107 | 110 |
| one-word/newest | forms | 6.6 to 7.9 | 1.7 to 1.8 | 736 | 153 | 87 |
| one-word/next-newest | forms | 4.3 to 6.0 | 1.2 to 1.3 | 1,323 | 172 | 148 |
| title-phrase/top | forms | 2.4 to 4.3 | 0.9 to 1.1 | 622 | 160 | 152 |
| has-field/top | forms | 3.1 to 3.8 | 0.6 to 0.6 | 173 | 21 | 34 |

The whole hunt then had 2 to 11 kinds over twice Lucene's CPU on each corpus, and the worst took 16.9 times. None of 683,228 answers differed.

## Ties of any query

Those designs dropped ties unscored only for a lone term or a constant score. A later page of `title:v` still scored thousands in a pass, and so did any two words of a form.

No score falls when that of a leaf rises. So a document that beats another in no leaf scores no more, whatever the query. `TieModel` takes one scored document whose score is common, and turns it into a norm for each field and a lowest better impact for each leaf.
Windows test those 64 documents at a time. Passes now leave any query to windows after a few hundred lost ties, which [had not paid](ranking-in-passes.md#the-steps) while windows could not drop them.

The ratios are to Lucene's CPU, from one to three runs of `--only` before and after each change, on a shared machine. They move by a third from run to run.

| kind | change | before | after | kept |
| --- | --- | --- | --- | --- |
| title-ties/next, forms | Models (27c8770) | 2.8 that day, 16.9 earlier | 1.7 to 2.4 | yes |
| keyword-ties/by-score-and-date, forms | The sort's second key decides a model's ties (0fb944e) | 2.3 | under 1.2 | yes |
| title-ties/by-score-and-date, plain | The same | 1.9 to 2.7 | under 1.2 | yes |
| title-ties/deep, plain | A later segment's hits no longer displace the earlier ones one by one, each with a comparison of ids (0fb944e) | 4.5 to 7.4 | 3.1 to 3.7 | yes |
| | No passes for over 1,000 hits (9e16a12) | 3.1 to 3.7 | 2.5 to 3.0 | yes |
| | A buffer and quickselect in place of the heap (c64bff1, removed in b193a26) | 3.0 to 3.1 | 2.5 to 2.7 | no: nothing else gained |
| docket-suffix/top, forms; wildcard-marks/top, plain | A walk over the dictionary skips entries without decoding them (0fb944e) | 1.7 to 2.7; 1.8 to 2.0 | under 1.2; 1.7 | yes |
| days-50/top, plain | Sums of constant scores are exact, so they tell ties. A range's run is found from a guess (9e16a12) | 2.0 to 2.8 | under 1.2 | yes |
| litigant/top | Trying in order of id is weighed against the matches' ranks too (0fb944e) | 2.9 to 3.7 | 1.8 to 3.6 | yes |
| | A counting sort of the tried documents | 1.9 | 2.1 | no |

Models at first made `days-50` worse than the rule that they replaced, since its ties are of 50 different leaves.

## The last hunt

The whole hunt ran once on each corpus with `--millis 100`, at 74c8095 and on two cores of a shared machine with AVX-512. None of 407,651 answers differed.
It found that [stop words on whole opinions](long-disjunctions.md#the-design) had become slow, so that corpus ran again after the fix.

| corpus | median ratio | kinds over twice | worst |
| --- | --- | --- | --- |
| plain | 0.37 | 5 | 3.6 |
| forms | 0.38 | 6 | 2.8 |
| skewed | 0.40 | 5 | 3.4 |
| votes | 0.31 | 7 | 4.3 |
| deleted | 0.40 | 2 | 2.2 |
| opinions | 0.43 | 2 | 2.7 |

## What is left

These took over twice Lucene's CPU on some corpus. Those near 2 pass in one run and fail in the next. A lone stop word on opinions took 2.7, and 1.3 in a longer run.

| kinds | worst ratio | ours | designs tried | the limit |
| --- | --- | --- | --- | --- |
| The first or a later page within the ties of a title word | 4.3 | 0.1 to 0.2 ms | A term's ties by norm and impact; models | We read every posting's impact and norm to know that none is better. Lucene has exact maxima, and stops after a few blocks. An exact best frequency and length for each term would let us go in order of id, and needs a change of format. |
| 10,000 hits within ties | 3.6 | 3 to 9 ms | A heap of ranks; a buffer and quickselect | With no ranking at all (`keyword-ties/deep`) it is 1.9 to 3.0, nearly all of it fetching and checking 10,000 rows. Lucene reads no version. |
| One keyword in 4 to 16% of the documents | 2.7 | 30 to 50 µs | Windows with ranks; trying in order of id, with either sort | Lucene takes 13 to 19 µs, since its first 20 postings are the hits. We try hundreds of documents, and search the write buffer. |
| One day: top 20, count or newest | 2.6 | 55 to 105 µs | Bitmaps of ranges; runs in order of value, bisected or guessed | Each match is a cache miss for its rank. Lucene's documents are their ranks. |
| A keyword, newest first, with a third of the corpus on that date | 2.3 | 0.2 ms | Rows of integers; ties dropped by rank | Each window goes through the winning ranks. |
| Sloppy phrases of stop words, or of 12 to 40 words of a tiny vocabulary | 2.6 | 20 to 260 ms | Our own matcher; Lucene's, where words repeat | Not shown. The time is in the positions, and we did not work on it here. |

## Result pages

The *pages* mix gained nothing that we could measure: on 500,000 standard documents a page took 507 to 611 µs before and 514 to 683 after (`bin/searcher-benchmark`, three runs each by turns).
Snippets rose from 503 to 541 µs to 653 to 847. The highlighter did not change, but sources are now stored in shared blocks.
In a profile of a whole node under that mix, facets were 4% of the CPU outside the compiler, snippets 7% and collectors 5%, with no method above 2%. So they were left alone.

## Wrong guesses

We expected newest first to need the documents in order of date. Its cliff was the ties.

These were expected to be cliffs, and on the plain corpus are not: a one-letter prefix (0.97 of Lucene's
CPU), a term range (1.01), 200 exclusions (0.87), 20,000 ids (0.79), a slop of 100 (0.74), 300 pasted words
(0.67), a quotation of 40 words (0.38), deep nesting (0.24), lawyers' queries (0.23) and
`minimum_should_match` (0.12). Leading wildcards are refused, so they were not timed.

## Not hunted

Snippets, calendar histograms, corpora of over 250,000 documents, the `english` analyzer, text outside English, searches of a few shards,
and searches during writes.
