# Reads that are planned on one state and run on another

Three wrong answers had this cause.

## Slices

A slice was a run of its index's shards, so the slices of one export did not fit together if its alias moved, between the opening of two, to an index with another number of shards.

| option | result |
| --- | --- |
| Refuse a slice after a swap | Nothing ties one export's slices together, so every slice would be refused for an unknown time. Not built. |
| Let a name keep its first number of shards for slicing | It needs a record at the controllers, and every later slice of a resharded name hashes its ids. Built later, for the names that 0.6 may have sliced. |
| Drop other slices' ids at the coordinator | Totals, aggregations and the pages of a point in time would be wrong or short. Not built. |
| **A slice is the hash of the id modulo `max`** | Chosen. |

A shard is the same hash modulo the number of shards. So a slice lies in the shards that agree with it modulo the greatest common divisor of the two. If `max` divides the number of shards, those are wholly its own, and it costs what it did. Otherwise the query gains `Query.HashedIds`, which hashes only the documents that are still in the running, so a page in the order of ids hashes few.

Nodes of 0.6 slice by runs, so all do until the upgrade has ended. At first the rule changed at that moment, and slices that were opened on either side of it did not fit. We had taken that for unavoidable, since no node can tell that two slices belong together. But it only means that no name may ever change its rule.

| option | result |
| --- | --- |
| Change the rule some hours after the upgrade | It only moves the moment. Not built. |
| Let each index of 0.6 keep its runs | A swap to a new index would no longer fit, even with the same number of shards. Not built. |
| **Let each name of that time keep the ids of its runs** | Chosen. `EarlyNames` is recorded by the first change of the catalog at feature version 9, and until then follows from the catalog. |

A new cluster's first index is such a name too, as nothing records which release founded it. An alias of indices with different numbers of shards goes by each index's own name, so its slices still do not fit if one of those is replaced.

While the upgrade lasts, nodes of 0.6 cannot slice by another number of shards. To refuse the swap would stop operators for the sake of a rare export. So a sliced scroll through an alias is refused instead, once its index has a relative with another number.

## New fields

A pattern of fields, or a name of none, is read by the coordinator's mapping. A put can add a field before the shards rank.

| option | result |
| --- | --- |
| Search again whenever a shard has a later field | Exact, but a load that adds fields starves every search of all fields. |
| The same, but only if a document from before the search has gained one | One document that keeps gaining fields still starves it, and an exclusion must see new documents too. Not built. |
| Let a shard keep its snapshot from before each new field | It may be older than the proof of freshness, and holds erasure back. Not built. |
| Always send the query's text, for the shards to read again | It changes the shape of every such query, which the guesses and the fast rankers go by. |
| **The first try takes the refusal, and later ones send the text** | Chosen. |

The second try wraps each open query in two `Query.LaterFields`, which add and remove only documents with a later field. So all others keep their scores to the bit. A later field has no statistics, and scores as if one document had it. What `more_like_this` and `percolate` came to goes with the text, since a shard cannot look documents up.

A name in a sort, an aggregation or a function cannot be read again at a shard. But it can be added only once, so it may refuse every try. A pattern in `highlight` or `fields` refuses only the first, so a hit can still lack the snippet of a field that is younger than its request.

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
