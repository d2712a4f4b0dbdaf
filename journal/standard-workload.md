# The standard workload

A ranker that is tuned to a kind workload is fast only on that workload. The generator also has to compute any revision of any document from its number, because the driver checks 500,000 titles a second at peak, and audits without storing the corpus.

## What was chosen

| choice | the easier option | why not that |
| --- | --- | --- |
| Zipf in two regimes, with no last word | a fixed vocabulary | Dictionaries would stop growing, and a per-node term directory would look cheap. |
| topics, stories, repeated words, followers, stock phrases | independent words | Frequencies would be flat, so score bounds would be tight, and AND and phrase queries would match little. |
| query words picked by position in a document | picked from the vocabulary | Nearly all would be rare. |
| `multi_match` over `title^2` and `body` | one field | It is what users send, and a maximum over fields is harder to prune than a sum. |
| near-duplicates that keep their title | none | Exact ties at rank 20 are where a shared floor goes wrong. |
| redraw only the words of a repeated query | redraw the whole query | Short queries repeat most, so the unique mix would drift towards long ones. |

## Measured, seed 1, on a busy machine

| | |
| --- | --- |
| distinct words in 10,000, 100,000 and 1,000,000 documents | 111,000, 390,000, 1,354,000 |
| share of the text in the top 1, 100, 1,000 and 10,000 words | 6.4%, 43%, 60%, 79% |
| words, distinct words and bytes in a document | 249, 135, 1,560 |
| quartiles of the share of documents that hold a query word | 0.12%, 0.86%, 6.3% |
| the same after 750,000 unique queries | 0.11%, 0.83%, 6.1% |
| time for a title, a document's terms, its JSON, a query | 0.25, 3.4, 6.4 and 6 µs |

## A wrong guess

Earlier figures for OpenSearch, on shorter documents and OR queries, were 2.1 ms of CPU a query with one shard and 280 ms with 1,000. This workload cost it about 8 and 680. Phrases of common words are 2% of the queries, and at 67 ms each a sixth of the one-shard cost. Figures from the two workloads cannot be compared.

A test pins a checksum of the workload, since a change would void every comparison with `baseline`.
