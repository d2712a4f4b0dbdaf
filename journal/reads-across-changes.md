# Reads that are planned on one state and run on another

Two wrong answers had this cause, and had been left as only designed.

## Slices

A slice was a run of its index's shards, so the slices of one export did not fit together if its alias moved, between the opening of two, to an index with another number of shards.

| option | result |
| --- | --- |
| Refuse a slice after a swap | Nothing ties one export's slices together, so every slice would be refused for an unknown time. Not built. |
| Let a name keep its first number of shards for slicing | It needs a record at the controllers, and every later slice of a resharded name hashes its ids. Not built. |
| Drop other slices' ids at the coordinator | Totals, aggregations and the pages of a point in time would be wrong or short. Not built. |
| **A slice is the hash of the id modulo `max`** | Chosen. |

A shard is the same hash modulo the number of shards. So a slice lies in the shards that agree with it modulo the greatest common divisor of the two. If `max` divides the number of shards, those are wholly its own, and it costs what it did. Otherwise the query gains `Query.HashedIds`, which hashes only the documents that are still in the running, so a page in the order of ids hashes few.

Nodes of 0.6 slice by runs, so all do until the upgrade has ended. A scroll or point in time notes which rule it began under. Slices that are opened on either side of that one moment do not fit, and no node can know.

## Lists of terms

A fuzzy word or an open phrase is listed in one round, and ranked in a later snapshot. A document that was edited to a new spelling in between matched in neither.

| option | result |
| --- | --- |
| Add the whole pattern with a score of 0 | It finds the document, but ranks it last. Not built. |
| Have the shard report a new term, and list again | Exact, but a document that keeps gaining spellings keeps the search from ending, and every backup round needs the rule. Not built. |
| Look only at the segments that are newer than the search | Wrong if one replica has had a failed write for long, and another made the list. Not built. |
| **Each shard completes the list** | Chosen. |

All terms of a pattern are scored by one count, so a shard can score a new one as the coordinator would have. The list ends in `Query.LaterTerms`, which the shard replaces before it compiles the query, so the ranker is unchanged. The coordinator asks for one term more than the limit, and a shard adds only terms that are closer than that. At rest there are none, so answers are as before, and a list that is full still takes the spelling that replaces its last.

## Cost

Three nodes and their client shared four cores. The index had 6 shards and 200,000 documents of 20 words, from a vocabulary of 60,000. Searches are the median of 600, one at a time, in one run. Each export of ids was timed twice, with its slices in turn.

| | 0.6 | now |
| --- | --- | --- |
| `match` | 4.0 ms | 3.3 ms |
| `fuzzy` | 6.1 ms | 12.6 ms |
| `match_phrase_prefix` | 3.9 ms | 4.8 ms |
| A scroll in 3 slices | 1.2 and 1.5 s | 1.3 and 1.6 s |
| A scroll in 7 slices | 1.2 and 1.2 s | 2.2 and 2.2 s |
| A point in time in 3 slices | 0.8 and 1.1 s | 1.3 and 1.4 s |
| A point in time in 7 slices | 0.8 and 0.9 s | 3.5 and 3.6 s |
