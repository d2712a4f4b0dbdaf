# Fuzzy terms, and other clauses that depend on the whole collection

Searchkit's default query failed on `fuzziness`. In OpenSearch each shard picks the 50 closest terms of its own segments, dead documents included.
Here a node searches many shards in one index, and any replica may be asked. The same rule would give answers that change with the replica, and let a taken-down word crowd out a live one.

| option | why not |
| --- | --- |
| Take every term that fits, at one score, as a prefix does | The same everywhere and needs no round, but a word spelled right would rank no higher than its neighbours. |
| Expand from the table of common words | Misspellings and names are the rare words. |
| Cache expansions as statistics are cached | An acknowledged document could go unfound for a minute. |
| **A round that finds the terms, for each query** | Chosen, and the only one built. |

Lucene orders candidates by closeness and then by their bytes, and no count comes into it. So the collection's best 50 are among each leaf's best 50, and their counts add up whole. One round is enough.

The coordinator then writes plain terms and phrases (`DraftResolver`), so the rankers, their pruning and the highlighter needed no change. Lucene scores all of a word's variants by the commonest one's count.
That count travels under a name of its own in the statistics, which lets [a cursor](paging-by-score.md) pin it without knowing the variants. `cross_fields` is the same trick with no round.

A phrase with an open end becomes the best of up to 50 phrases. It matches as OpenSearch's does, but is scored by its commonest ending. Lucene adds up the weights of all 50, which no cursor could pin in a few bytes.

## Measured

One client sent 300 queries of three words from real titles, over `title^3` and `body`, for the top 20 and the default total. Both engines had 11,300 real documents in three shards on three nodes, on the same three cores.
OpenSearch 3.9 was merged to one segment a shard, and had heaps of 512 MB against our 1 GB. These are the third of three passes, once, on a machine with a load of about 100, so only the order of the two is to be trusted.

| query | ms, ours | OpenSearch | processor ms, ours | OpenSearch |
| --- | --- | --- | --- | --- |
| `fuzziness: AUTO`, with typos | 13.8 | 22.4 | 20.5 | 45.9 |
| Fuzzy, `bool_prefix` and phrase together, as Searchkit sends | 12.8 | 28.2 | 15.5 | 45.9 |
| `phrase_prefix` | 5.5 | 8.5 | 5.4 | 15.7 |
| `bool_prefix` | 2.9 | 10.7 | 3.0 | 18.9 |
| `cross_fields` | 3.5 | 9.4 | 3.1 | 13.0 |

No large collection was timed. The round walks each segment's dictionary, so it grows with the segments and their vocabularies.

We had taken Lucene's automaton to be cheap for any word. For a keyword of 256 Chinese characters it took over a second, in a step that cannot pause. A word of over 40 bytes is now compared with each term directly, and most differ in length.
