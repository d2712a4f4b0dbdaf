# Facets that sites send

**Problem.** Real archives page through facets, count what has no value, and show each group's best hits. All of that got a 400.

| part | how | not chosen |
| --- | --- | --- |
| `missing` | `Facet.OrMissing`: the counter puts a match with no value in that key's bucket. | All documents less those with a value would count masked ones. A filter for each such facet would double the facets at each level of nesting. |
| `_index` | The same facet over a field that no document has, with the index's name as its key. | |
| `composite` | A node keeps the first `size` keys past `after`, as bytes that sort as they are shown, and so does each merge. Once it has twice that many it drops the later half, and narrows the first source's ordinals. | Nesting the sources' facets sends every combination, which passes the 16 MiB limit on just the indices that need paging. |
| `bucket_sort`, `filters` | At the coordinator, over facets that were there. Only the buckets that are shown count towards the limit. | |
| `top_hits` | One ordinary search for each bucket that is shown, with that bucket as a filter. | Keeping hits in the counters needs a score for every match, hits for a million buckets, and a round for text with its own check of versions. `collapse` takes no histogram and no field with several values. |

**What `top_hits` gives up.** Its hits are found a moment after the counts. Each is live then, and has the text of the version that was ranked. If a bucket no longer has as many hits as its count calls for, both rounds run again. In a larger bucket a hit can be newer than the count, or than a `max` beside it. Insisting on equal counts would starve a wide query under steady writes.

**Tests.** `RandomQueries` draws the new facets for every comparison with brute force. It caught that a merge must cut the keys too. `FacetModelTest` holds whole answers against lists of the live documents.
Once, 300 random requests on real documents got the same aggregations from OpenSearch 3.9.

**Figures.** 11,300 documents, three nodes and the client on four cores that other work shared, by turns, twice. Medians of 40 searches.

| request | OpenSearch | Quillstone |
| --- | --- | --- |
| `terms` of 100, with `missing` and `bucket_sort` | 8.7 to 12.1 ms, 167 to 199 a second | 1.7 to 2.3 ms, 582 to 640 |
| `composite` of a histogram and a keyword, `size` 1,500 | 9.7 to 13.7 ms, 123 to 145 | 4.8 to 6.0 ms, 230 to 255 |
| `top_hits` of 5 under `terms` of `source` | 15.8 to 21.0 ms, 88 to 95 | 4.0 to 5.3 ms, 262 to 326 |
