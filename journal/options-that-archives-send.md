# Options that archives send

Each of these was a 400 for some real archive's mapping or request. None touches a search that does not use it.

| option | how | the other way, and why not |
| --- | --- | --- |
| Functions beside scored clauses | The query still finds the matches. A tree of `Rescoring.Part`s then scores each, with a plan for each part. | A new kind of clause would need bounds in both rankers. So nothing is skipped, and only a function of the whole score keeps its pruning. |
| A sort by `sum`, `avg` or `median` | A segment is read as a write buffer is, by values. | A blend has no ordinal to prune by. |
| A scroll over several indices | One list, whose entries begin with the index's place. Each index is listed by its own statistics. | One scroll after another cannot sort, and its total would not be that of its start. |
| `fielddata` | Each search turns a segment's postings into a column, on its own account. | A cache would be faster, and would hold erased words. A hidden keyword would miss the indices that already say `fielddata`. |
| `index_options: docs` | Repeats are dropped as the text is indexed, which gives Lucene's frequencies and lengths. | Scoring with a k1 of 0 loses the length. |
| A field's own BM25 | `Mapping.k1(field)` and `b(field)`. Impacts were already by field. | |
| The high-level Java client | A search with `ignore_throttled`, which that client always sends and no release took, gets hits with no `_shard`. | `[index][n]` would break programs that read the manual's number. The client's `User-Agent` is that of the newer one. |

**Beside OpenSearch 3.9,** on 300 random documents: 400 random trees of `function_score`, `boosting`, `bool` and `dis_max` over such fields, 60 blended sorts with facets of a path's parts, and 10 scrolls of two indices. At first six trees differed, since a boost multiplies a `boosting`'s result, while it goes down into a `function_score`'s query. None differs now.

**What the seeded test found.** A part that was scored from within the scoring of a window overwrote the thread's batch, and hits of the write buffer were lost.

**Tests.** `ArchiveOptionsInSegmentsTest`, `SeveralIndicesWalkTest` and `ArchiveOptionsTest`.
