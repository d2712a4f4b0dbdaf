# Paging by score while the statistics move

`search_after` on `_score` and `_id` showed 20 of 60 identical reprints when one unrelated put came between pages. The put raised every score a little,
so the rest of the tie now sorted before the cursor. A put that lowers the scores repeats hits instead. Coordinators also cache statistics
of different ages, so two of them can disagree with no write at all.

## Options

| option | why not |
| --- | --- |
| Hold the statistics still for a while, or round them | Makes it rarer. A reader can always straddle a change. |
| Keep a paging context at the coordinator | The next page may go to another coordinator, or come after a restart. |
| Score the cursor's own document again, and go on from that score | Costs a round, and fails when that document has been taken down. With several words the order itself moves, so hits other than ties are still lost. |
| Hide the statistics in the digits of the score, or after the id | Clients parse the score as a double, and people read the id. |
| **Add the statistics to each hit's `sort`** | Chosen, and the only one built. |

Stock clients send a hit's `sort` back whole. The added value (`ScoreCursor`) has a hash of the scored terms and their counts: about 22 characters for one word.
It needs no state and no expiry, and holds no text. Only the statistics are pinned, never documents, so a takedown shows on the next page.
The counts come from the client, so they are range-checked: an average length of zero would give NaN scores.

## Measured

Three nodes and 12 shards held 5,118 news stories and 400 documents in 12 ties. For 60 s two writers put 44,560 other documents with the searched words, while one node
was paused for 5 s and another killed and restarted. Readers walked every page of a nested, boosted query, 150 hits a page, each page from a random coordinator, with partial answers refused.
One run, with both kinds of reader at once. Only documents that nobody wrote to are counted.

| `search_after` | walks | hits due | skipped | repeated |
| --- | --- | --- | --- | --- |
| The score and the id alone | 62 | 174,244 | 4,210 | 8,560 |
| The whole `sort` | 146 | 395,106 | 0 | 0 |

A program that builds `search_after` from `_score` and `_id` itself gets the first row.

## Details of the behaviour

The extra value in `sort` holds no text of the query. A field that is added between pages matches, but does not score. An empty partial first page that is sorted by `_id` last is an error like a partial later one, unless the request allows partial results.

A missing number shows in `sort` as the one that would come in its place, such as 9223372036854775807. A `long` that really has that value shows as a string.
