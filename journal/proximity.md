# Proximity: intervals, spans and legal connectors

Lawyers search by nearness, with truncated words. A phrase with slop has neither an order nor truncation, and no peer reads `/s`.

## Choices

Only the chosen option of each row was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| The model | One case of `Query` that holds a tree of rules, read as spans or as intervals | A case for each of some fifteen queries, which every rewriter and ranker would have to learn |
| Intervals | Lucene's own iterators, over a leaf that reads an array | Our own, which would have to copy how Lucene treats repeats and alternatives |
| Spans | A list of matches for each part, tested against Lucene's | Lucene's, most of which need an index reader |
| The weight of spans | The coordinator works it out. A prefix costs one more round, to count its terms. | Sending its terms to the shards, which match by the prefix anyway |
| Pruning | The words' frequencies, from their impacts, bound the rule's | Passes over tiers, as phrases have. Not tried, and the next step for large shards. The young table does not take these queries either. |
| `/s` and `/p` | Read the stored text where the words are near enough | A fixed number of words, which is wrong both ways. Marks in the index would be fast, but cost every write and leave old segments without. |
| `a /5 b /5 c` | Each `b` near an `a`, and then `c` | Nested intervals, which try only the nearest `b` |
| Connectors by default | No | `Yahoo!` and `+1 555` would change their meaning. |

## Beside OpenSearch

Median milliseconds through HTTP, one request at a time and by turns, of 148 requests for each cell, and 22 in the last two rows. The engines and texts are those of [the result pages](result-pages.md#beside-opensearch), but here both engines and the script shared one core of a busy machine.
The words are random neighbours from the text, and a random boost keeps any ranking by proximity from being remembered. OpenSearch has no `/s`, and ran intervals with 25 gaps in its place. Most of each wait is HTTP, as `match` shows.

| feature | small: OpenSearch | Quillstone | ratio | large: OpenSearch | Quillstone | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| match | 3.7 | 2.1 | 1.7 | 2.8 | 2.2 | 1.3 |
| avg in 20,000 terms | 5.1 | 2.9 | 1.7 | 5.6 | 4.8 | 1.2 |
| intervals | 3.5 | 2.3 | 1.5 | 2.4 | 2.2 | 1.1 |
| intervals, ordered | 2.8 | 2.0 | 1.4 | 2.4 | 2.1 | 1.1 |
| intervals, a word and "the" | 12.6 | 5.0 | 2.5 | 4.1 | 3.5 | 1.2 |
| intervals, truncated | 4.1 | 2.5 | 1.7 | 2.8 | 2.5 | 1.1 |
| intervals, snippets | 10.5 | 3.5 | 3.0 | 3.4 | 2.9 | 1.2 |
| intervals, facet | 4.1 | 2.4 | 1.8 | 3.2 | 2.1 | 1.5 |
| span_near | 2.9 | 2.2 | 1.3 | 2.3 | 2.2 | 1.1 |
| span_near, ordered | 2.7 | 2.1 | 1.3 | 2.3 | 2.0 | 1.1 |
| span_near, a word and "the" | 5.3 | 4.9 | 1.1 | 3.6 | 3.3 | 1.1 |
| span_near, truncated | 3.6 | 2.6 | 1.4 | 2.6 | 2.5 | 1.1 |
| search box /5 | 3.8 | 2.5 | 1.5 | 2.5 | 2.5 | 1.0 |
| search box /s | 4.2 | 5.7 | 0.7 | 2.5 | 3.2 | 0.8 |
| regexp | 4.2 | 2.1 | 2.0 | 2.5 | 2.2 | 1.2 |
| leading wildcard | 7.4 | 4.8 | 1.5 | 6.1 | 5.3 | 1.2 |
| inner wildcard | 9.3 | 6.6 | 1.4 | 8.4 | 7.3 | 1.1 |
| intervals, "of" and "the" | 103.2 | 44.5 | 2.3 | 75.8 | 31.9 | 2.4 |
| span_near, "of" and "the" | 45.8 | 49.7 | 0.9 | 54.8 | 46.7 | 1.2 |

Two are slower. `/s` must read at least the 20 texts that each node returns. Unordered spans of two very common words have only a loose bound, half the sum of their frequencies, which is the likely cause there.

- The first `/s` analyzed each text up to its last match, which took 29 of every 41 samples in the check. It now skims for the rule's words as snippets do, pairs them in order with their positions, and first bounds a document by positions alone. The ratio on the small text went from 0.3 to 0.7, but the JVMs were warmer too, so the gain by itself is not known. Both versions gave the same counts and top hits for 120 searches.
- A nested bucket no longer reads its column or its key when it is first met. Those steps had a tenth of all samples for a mean within 20,000 terms. That row's ratio was 0.9, on two cores.
- The first runs put nearly every row below 1, and `match` at 0.5. Three JVMs on one core needed a quarter of an hour of requests to compile their code.

## A second attempt at those two

OpenSearch's time over ours, in the same setting. Each range covers several runs, and the machine was busier. Both builds gave the same hits and scores for 480 searches.

| search | change | before: small, large | after: small, large |
| --- | --- | --- | --- |
| `span_near`, "of" and "the" | Merge two words' positions with no copies, queue or branch | 0.8 to 1.2, 1.0 to 1.3 | 2.0 to 3.4, 1.3 to 1.8 |
| `span_near`, a word and "the" | The same | 0.6 to 1.1, 0.6 to 1.0 | 1.3 to 1.5, 0.7 to 1.1 |
| `/s`, random neighbours | Read texts in the order of their bounds, and sort positions without streams | 0.5 to 0.9, 0.5 to 1.0 | 0.5 to 0.8, 0.4 to 0.9 |
| `court /s held` | The same | 0.1 to 0.2 for both, on colder JVMs | 0.3 for both |

- The loose bound of spans was a wrong guess: it is as it was.
- The median `/s` gained nothing, and the gain for common words is not shown by itself.
- Of a node's time for `/s`, a quarter skims the texts, a fifth unescapes them and a sixth fetches them. Stopping at the last match might save a sixth. Only marks of sentences in the index could catch up, and those change the format.
- Our waits had two levels, about 2 ms apart, and at the higher one even `match` had a ratio of 0.6 to 0.9. The core was never idle, so ticks were not the cause, and hedges were rare. In a profile of that level all three nodes ranked, at twice the CPU for a query. So the likely cause is that a query's shards were then split among replicas, each finding its own 20 hits.

## What the comparison found

Of 1,500 generated queries, 71 differed from OpenSearch. After these changes, none of another 2,000 did.

- We had guessed that what `span_not` excludes adds to the weight. It does not.
- A `match` of only stop words has no length, which lowers the scores of its alternatives. It does so here too now.
- Within most other rules, such a `match` makes OpenSearch fail or exclude everything. That is not copied, and the generator no longer makes one.

## Details of the behaviour

| | OpenSearch | Quillstone |
| --- | --- | --- |
| A pattern that many terms fit | Fails past 128 in `intervals`, and past 1,024 in spans | Matches them all. In spans, a prefix's first 1,024 have a weight. |
| A `wildcard`, `regexp` or `range` in `span_multi` | Adds its terms' weights | Adds none, unless it is a wildcard that is just a prefix |
| A `match` of only stop words within another rule | May fail, or make a `not_` filter exclude everything | Matches nothing |
| Snippets of `intervals` | Mark its words wherever they stand | Mark those in a match |

A `span_gap` needs `in_order`. `unordered_no_overlap` at least doubles the count of words with each part. A chain's 256 words do not count alternatives.
