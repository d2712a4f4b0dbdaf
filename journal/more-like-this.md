# `more_like_this`, from three plain searches

Archives show related cases with it, and got a 400. Unlike any other query, it needs stored documents and counts of terms before its own terms are known.

## Choices

Only the chosen option of each row was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where words are chosen | In the API, which parses the request again after each of two rounds. No message changes. | In each shard, as OpenSearch does: `min_doc_freq` would then depend on the number of shards. As a draft, like fuzzy words: that has no counts in a filter or an unscored search, and may have old ones. |
| How a liked document is read | By a search for its id, through the filter of the name that was given | By a `GET`, with a check of its own for filters |
| How terms are counted | By a search that names them and matches nothing, on fresh statistics | A new kind of task. It would spare sending the terms a second time, and is the next step. |
| Ties between words | By the order of a `HashMap` and Lucene's queue, which gives OpenSearch's choice | By spelling. Most words tie with others, so the two could hardly be compared. |
| Later pages | Refused once the choice has changed, by the digest that fuzzy words use | Carrying the words in the cursor, which would keep a removed document's words |

## Beside OpenSearch

Of 500 generated queries on real text, with 16 shards against one, 5 differed in hits or scores. All liked only texts and disliked a document, which OpenSearch then ignores. That is not copied, and the generator no longer makes one.
None of another 600 differed.

Median milliseconds to like one document, of 314 requests for each cell, in [the setting of the proximity queries](proximity.md#beside-opensearch):

| `min_term_freq` | small: OpenSearch | Quillstone | ratio | large: OpenSearch | Quillstone | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6.6 | 6.5 | 1.0 | 8.4 | 5.5 | 1.5 |
| 2 | 5.8 | 5.7 | 1.0 | 3.6 | 5.5 | 0.6 |

A short passage repeats few words, so its ranking is quick, and our three earlier searches are probably most of the wait.

## Details of the behaviour

There is no `analyzer`, nor a `doc` or `fields` in an example. The first field's analyzer reads up to 5,000 words of a text. A search may read 8 MiB of documents, and choose among 12,800 terms. The documents must be read in a third of the `timeout`, and their words counted by two thirds, or the answer is partial, a 429 or a 503. With `boost_terms` any write changes the weights, and so ends a walk of pages.
