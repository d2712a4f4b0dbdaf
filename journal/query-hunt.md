# Hunting for the worst queries

The standard workload is the one that the engine was tuned on, so it cannot show where the engine is
slow. The target is at most twice the CPU of one merged Lucene index for any query. This hunt was made
from the API's manual alone, without reading the ranker. **The target is missed.** The hunt also found one
kind of phrase that got wrong answers, which is fixed.

## Method

```sh
bin/hunt-benchmark --dir /tmp/indexes --text passages.ndjson --docs 250000
bin/hunt-benchmark --dir /tmp/indexes --text passages.ndjson --shape forms --only '.*/next' --millis 1000
```

`hunt-queries.txt` in `microbench` holds the queries. With their sorts, counts and facets they make 239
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

## CPU

Before is `9f6df17` and after is `d4300db`. Each is **one run on a busy machine**, and the slowest kinds
have only three searches in it. No change to the ranker came between the two, so **the columns differ by
noise**, in places threefold.

The median kind takes 0.5 to 0.75 of Lucene's CPU, by corpus, and 17 to 50 of the 239 take over twice.
Below is every kind that did so in both runs on one corpus, with the worst such corpus. The times are
microseconds, from the second run.

| kind | corpus | ratio before | after | ours | Lucene |
| --- | --- | --- | --- | --- | --- |
| keyword-ties/next | forms | 268.0 | 406.9 | 58,726 | 144 |
| title-ties/next | forms | 79.9 | 101.5 | 21,183 | 209 |
| days-50/top | plain | 58.0 | 60.7 | 65,835 | 1,085 |
| stop-word/newest | forms | 17.7 | 32.9 | 10,969 | 333 |
| everything/dockets | plain | 19.1 | 28.2 | 276,637 | 9,801 |
| one-word/next-newest | forms | 7.7 | 27.5 | 12,124 | 441 |
| title-ties/newest | forms | 17.0 | 25.5 | 4,028 | 158 |
| everything/next | forms | 19.3 | 24.0 | 37,823 | 1,579 |
| title-ties/top | forms | 14.1 | 17.9 | 1,303 | 73 |
| keyword-ties/deep | plain | 20.7 | 17.9 | 21,761 | 1,219 |
| everything/deep | votes | 10.6 | 17.6 | 29,271 | 1,667 |
| filter-and-optional/top | skewed | 20.4 | 15.3 | 1,925 | 125 |
| one-word/next | forms | 4.7 | 14.1 | 6,374 | 454 |
| any-shape-1/next | plain | 17.0 | 13.7 | 14,997 | 1,094 |
| title-ties/deep | plain | 14.3 | 13.6 | 22,390 | 1,651 |
| keyword-ties/top | plain | 10.6 | 11.9 | 78 | 7 |
| pages-exact/top | plain | 6.1 | 11.1 | 244 | 22 |
| litigant/newest | forms | 8.1 | 9.9 | 996 | 101 |
| one-word/newest | forms | 10.1 | 9.9 | 2,618 | 265 |
| litigant/top | skewed | 9.7 | 9.2 | 87 | 10 |
| one-day/top | skewed | 8.3 | 8.9 | 220 | 25 |
| stop-word/dockets | forms | 7.0 | 7.9 | 281,562 | 35,653 |
| one-word/deep | forms | 4.9 | 7.8 | 50,436 | 6,502 |
| one-day/count | skewed | 7.6 | 7.4 | 155 | 21 |
| docket-suffix/top | forms | 7.0 | 7.0 | 19,043 | 2,733 |
| pages-exact/count | plain | 5.4 | 6.7 | 165 | 25 |
| words-5000/top | votes | 7.4 | 6.4 | 4,843 | 757 |
| stop-word/deep | forms | 5.3 | 5.8 | 67,862 | 11,658 |
| one-day/newest | skewed | 5.2 | 5.6 | 188 | 34 |
| rare-word/dockets | votes | 6.9 | 4.9 | 112,952 | 22,973 |
| everything/by-kind-and-date | forms | 4.1 | 4.8 | 45,754 | 9,502 |
| title-phrase/top | forms | 4.9 | 4.7 | 699 | 150 |
| any-shape-2/next | forms | 3.9 | 4.7 | 20,486 | 4,410 |
| pages-300/top | skewed | 4.8 | 4.3 | 12,327 | 2,894 |
| stop-and-optional/top | forms | 2.6 | 4.2 | 2,921 | 696 |
| has-field/top | forms | 3.7 | 3.9 | 208 | 53 |
| pages-range/top | skewed | 4.2 | 3.8 | 162 | 42 |
| litigant-and-words/newest | forms | 3.0 | 3.7 | 475 | 128 |
| wildcard-marks/top | skewed | 3.5 | 3.3 | 485 | 147 |
| prefix-1/newest | forms | 3.5 | 3.2 | 5,082 | 1,570 |
| stop-words-any/deep | forms | 3.0 | 3.0 | 52,904 | 17,351 |
| any-shape-2/next-newest | forms | 2.2 | 3.0 | 5,789 | 1,957 |
| pasted-30/next | forms | 2.9 | 2.9 | 12,121 | 4,154 |
| one-word/by-kind-and-date | votes | 2.6 | 2.9 | 17,990 | 6,177 |
| any-shape-1/newest | forms | 3.5 | 2.9 | 1,921 | 670 |
| pasted-30/deep | forms | 2.7 | 2.9 | 34,427 | 12,063 |
| constant-scores/top | skewed | 2.7 | 2.8 | 560 | 202 |
| one-day-and-words/top | plain | 2.0 | 2.6 | 472 | 181 |
| pages-and-since/top | forms | 2.4 | 2.6 | 287 | 111 |
| prefix-4/top | forms | 2.8 | 2.5 | 303 | 120 |
| docket-prefix/top | forms | 2.1 | 2.4 | 381 | 160 |
| prefix-4/newest | forms | 2.2 | 2.1 | 691 | 321 |
| everything/next-newest | forms | 2.3 | 2.1 | 10,230 | 4,909 |
| prefix-2/top | votes | 2.4 | 2.0 | 147 | 73 |

The costly ones fall into few groups:

- **Sorting masses of ties**: a later page by score and id (`next`), or by a date that many share.
- **Many single dates or numbers**, joined by OR.
- **A facet on a keyword that is unique** to each document.
- **10,000 hits** (`deep`), at 2 µs or more for each.
- **Optional rare words** beside a filter that nearly everything passes.

Where ours takes under 300 µs, Lucene stops after 20 documents or reads one short list.

Two of them were then worked on. A page by score and id now runs on the ranker, which skips what earlier pages held, and a range inside an OR is made exact at once.
In one run on the forms, with 0 of 978 answers differing, `keyword-ties/next` took 1.8 times Lucene's CPU, `title-ties/next` 8.2, `everything/next` 0.3,
`one-word/next` 1.0, `any-shape-1/next` 2.0 and `days-50/top` 2.4. The last two had been worst on the plain corpus, where they were not timed again. The other groups remain.

## Wrong guesses

These were expected to be cliffs, and on the plain corpus are not: a one-letter prefix (0.97 of Lucene's
CPU), a term range (1.01), 200 exclusions (0.87), 20,000 ids (0.79), a slop of 100 (0.74), 300 pasted words
(0.67), a quotation of 40 words (0.38), deep nesting (0.24), lawyers' queries (0.23) and
`minimum_should_match` (0.12). Leading wildcards are refused, so they were not timed.

## Not hunted

Snippets, date histograms, the `english` analyzer, text outside English, searches of a few shards,
and searches during writes.
