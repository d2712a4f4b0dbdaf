# One saved search that no longer fits stopped all alerts

**Fixed** before any release had it. Save a `query_string` of 100 short prefixes and no `fields`, in an index with two fields. Add two text fields. The search now has over 256 prefixes, so every `percolate` that tried it got a 400. In a dynamic index any put can add those fields. A search that needed too much heap for one document did the same.

| what to do with such a search | against it |
| --- | --- |
| Refuse the new fields | It takes reading every saved search at each new field, and one reader could block a load. |
| Lift the limits for it | They bound a coordinator's work. |
| Give it as a hit with no slots | A stock program would send its reader a false alert. |
| Call the answer partial | That is an error by default, and a client that tries again never gets another. |
| **Chosen:** name it in `_shards.failures`, count its shard in `_shards.failed`, and give the other hits | A program that looks at neither misses that one reader's alerts. |

A client that has forbidden partial answers, or whose `filter_path` may drop both fields, at first missed such an alert with no sign of it. It gets the 400 instead.

Only candidates are reported, so an alias's filter hides these as it does hits. `AliasFiltersTest.aSavedSearchThatNewFieldsPushPastALimitIsNamedAndStopsNoOther`.
