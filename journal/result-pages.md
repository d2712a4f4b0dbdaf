# Result pages: filters, metrics, groups and score functions

Searchkit, opensearch-py's `FacetedSearch` and archives' own sites failed on their first request. The features had to come without a byte or a clause more in a plain ranked search.

## Choices

Only the chosen option of each row was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where a post filter, a collapse and functions go | One optional component of a search, which takes no bytes while absent | New cases of `Query`. Every rewriter, the wire form and each ranker would have had to learn them. The price is that `function_score` must give a hit's whole score. |
| A tree of aggregations | A flat list of facets. Filters commute with buckets, so each facet is filters around nested buckets around a leaf, and a plain facet is counted and sent as before. | A tree of collectors, which would have replaced the cached bucket tables. |
| Sub-aggregations of `terms` | Counted for every bucket, in one round | A second round for the chosen buckets. It sees another snapshot, so a bucket's count and its sum could disagree. |
| `range` | A filter for each range, on the range bitmaps | A look at each match |
| `cardinality` | Hashes up to the threshold, then HyperLogLog | Exact keys, which pass the limit of 16 MiB at about half a million dockets |
| Sums | Two doubles | One, whose last bits depend on which replica answers first |
| `inner_hits` | One more search for all groups, collapsed to so many hits of each | A search for each group, which is 20 scatters a page |
| Pruning under functions | A segment's highest boost makes a bar for the query. A bound for each of 256 runs of ordinals then spares most logarithms. | Bands of documents by boost, each with its own bar. Not tried, and the next step if decays prove slow. What each of the two bounds gains was not measured. |

## Beside OpenSearch

Median milliseconds through HTTP, one request at a time and by turns, of the last 168 of about 336 requests for each cell. The requests have the shapes of `FeatureBenchmark`'s and two more, and a script sent them.
OpenSearch 3.9 had one node and one shard, merged into one segment, with no request cache. Quillstone had three nodes and six shards of three replicas, just restarted on segments of the format before. Both shared two cores of a busy machine.
*Small* is the sample's 11,300 real documents, and *large* the same text in 226,545 passages. Dates, numbers and keywords are random. A ratio above 1 means that Quillstone is faster. These are waits, most of each is HTTP, and they say little about capacity.

| feature | small: OpenSearch | Quillstone | ratio | large: OpenSearch | Quillstone | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| match | 2.9 | 1.8 | 1.6 | 2.2 | 1.7 | 1.3 |
| terms | 3.4 | 1.8 | 1.9 | 2.9 | 1.8 | 1.6 |
| post_filter | 3.7 | 1.9 | 1.9 | 3.2 | 1.8 | 1.8 |
| filter | 3.7 | 1.9 | 1.9 | 3.6 | 2.0 | 1.8 |
| stats | 3.3 | 1.9 | 1.7 | 2.9 | 1.9 | 1.5 |
| stats of all | 2.9 | 1.7 | 1.7 | 6.4 | 5.2 | 1.2 |
| max of all | 2.9 | 1.6 | 1.9 | 3.7 | 1.5 | 2.5 |
| range | 3.5 | 2.1 | 1.7 | 3.1 | 2.0 | 1.6 |
| range of all | 2.9 | 1.6 | 1.9 | 4.1 | 1.7 | 2.4 |
| cardinality | 3.6 | 1.9 | 1.9 | 3.7 | 2.1 | 1.8 |
| cardinality of all | 3.6 | 1.7 | 2.1 | 7.5 | 3.8 | 2.0 |
| include | 4.0 | 2.2 | 1.8 | 3.6 | 2.1 | 1.7 |
| avg in terms | 3.7 | 2.2 | 1.7 | 3.7 | 2.2 | 1.6 |
| cardinality in terms | 4.4 | 2.4 | 1.9 | 4.7 | 3.4 | 1.4 |
| avg in 20,000 terms | 4.2 | 2.9 | 1.4 | 4.6 | 4.9 | 0.9 |
| terms in zone years | 7.6 | 2.8 | 2.7 | 8.9 | 3.4 | 2.6 |
| no_match_size | 3.4 | 2.8 | 1.2 | 2.6 | 2.1 | 1.2 |
| highlight_query | 9.3 | 2.8 | 3.3 | 3.1 | 2.2 | 1.4 |
| matched_fields | 15.8 | 3.4 | 4.7 | 4.3 | 2.7 | 1.6 |
| collapse | 3.2 | 2.0 | 1.6 | 2.7 | 1.8 | 1.5 |
| collapse by date | 3.5 | 1.7 | 2.0 | 2.7 | 1.8 | 1.5 |
| inner_hits | 6.4 | 3.3 | 1.9 | 5.7 | 3.3 | 1.7 |
| field_value_factor | 3.1 | 2.0 | 1.5 | 2.9 | 1.9 | 1.5 |
| field_value_factor of all | 2.8 | 1.8 | 1.5 | 11.1 | 7.2 | 1.5 |
| gauss | 3.6 | 2.3 | 1.5 | 3.2 | 2.2 | 1.4 |

## What the first version lost on

Ratios on the large text. The middle steps come from shorter runs of those rows alone.

| search | at first | change | then |
| --- | --- | --- | --- |
| `max` of all | 0.8 | Read a sample, and then only what the range bitmaps put beyond it | 2.5 |
| `avg` in 20,000 terms | 0.4 | Take keys and their order from the bucket codes, in place of a hash map and a sort | 0.7 to 0.8 |
| | | One object for a bucket's summary in place of six, and arrays that double | 0.8 to 0.9 |
| `cardinality` in `terms` | 1.0 | Take keywords from the bucket codes, in place of the dictionary | 1.0 |
| | | Keep each code's hash | 1.4 |

The dictionary was a wrong guess: the profile then showed the time in hashing the keys. The mean within 20,000 buckets was then still slower than in OpenSearch, [until a later change](proximity.md#beside-opensearch).

## What a plain page pays

Nothing that shows at a node. Mean microseconds of CPU from `SearcherBenchmark --docs 20000 --shards 50 --queries 3000`, in two runs of `78e2706b` side by side with and without only these changes:

| job | without | with |
| --- | --- | --- |
| titles | 152, 139 | 131, 139 |
| page | 112, 106 | 105, 110 |
| page, newest first | 110, 103 | 101, 101 |
| snippets of 20 hits | 467, 447 | 423, 449 |

The coordinator's part was not measured: a run of the *pages* mix overloaded both builds.

## What the comparisons found

- A column held each document's different values, so a number that one array repeats was summed once. Brute force showed it, and was at first made to do the same. It is [fixed](bugs/a-repeated-number-is-summed-once.md).
- With no `query`, OpenSearch scores inner hits 0. Here they score 1, as their group does.

## A tester's comparison

A model that wrote none of this compared random pages on real clusters with a plain model in a script: filters, metrics and buckets within one another, `post_filter`, `collapse` with `inner_hits`, and score functions. It asked through one index, two, and filtered aliases.

| what | result |
| --- | --- |
| 2,766 pages | None differed. |
| 273 pages in 250 ms, with 30% of shards' searches late | 130 were partial, and each had the counts of just its covered shards. 49 more got a 429, since their inner hits covered other shards than their groups. |
| 10,234 pages with inner hits, racing with puts, deletes and takedowns | No hit was older than an acknowledged write, and none was missed. |
| Up to 12 very large pages at once, on heaps of 700 MB | Each got an answer, a 400 or a 429, and no node stopped. |

## Details of the behaviour

Documents that lack the field of `collapse` are one group, and one with several values gets a 400 once it could be a hit. A page may have 10,000 inner hits, which score 1 with no `query`. A shard that answers for only the groups or only their inner hits makes the search a 429. `scroll` gets a 400.

`highlight` takes up to 16 `matched_fields`. A number that one document repeats counts each time in `sum`, `avg` and `stats`.
