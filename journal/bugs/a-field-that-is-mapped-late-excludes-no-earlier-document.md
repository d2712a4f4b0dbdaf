# A field that is mapped late excludes no earlier document

**Fixed.**

**How it showed.** An index with `"dynamic": false` stores documents with `"held": true`. The field is mapped afterwards. A job that excluded `held:true` was now accepted, and removed or copied those documents. An alias with that filter showed them. A new sub-field does the same, and so does a new field with `copy_to` an old one.

**Cause.** A document is indexed by the mapping that it was written under. Its version has the count of those fields, but no search can read that.

**Fix for jobs.** A missing value can widen a query only under an odd number of `must_not`s. `LateExclusions` takes those fields from the parsed query, with the alias's filter. If a match is older than one of them, the job reads its source, and passes over it if that field would now get more values, or one that does not fit. At first that passed over `"held": false` too. Now such a source is indexed in memory by today's mapping, and the job goes on with it if it still matches (`AliasFiltersTest.aJobActsOnAnEarlierDocumentThatItsLateValueDoesNotExclude`).
A removal goes on with the other matches, and a reindex stops, so that its copy is not ready. Both end with a 400.
`_update_by_query` is exempt. It changes no source, it is the remedy, and `must_not exists` is the usual way to find the documents that need it.

**Cost.** One comparison for each match. A removal reads the source of a match only if that is older than an excluded field.

**Fix for aliases.** The mapping records its `LateFields`: those that were added where documents could already store their values. That is under `"dynamic": false`, now or earlier, in a disabled object, at a path that was mapped already, or with a `null_value`. The command that adds a field records it, so no coordinator knows the one without the other. Every use of a filter passes `QueryParser.limited`, which answers 400 if the filter excludes by such a field, or by one that it copies to. So the alias's age does not matter, and hits, counts, facets and reads by id are all covered.

- An `_update_by_query` of all documents ends the fields that were late when it began. After a conflict it reads the versions again, since the winner may have stored the old one.
- A mapping call that finds the index empty ends them too, because many clients create an index and then map it.
- A backup keeps the record in its settings. A restored document is indexed with every field before the first late one, since the backup may have read it before an update that its mapping already knew of.
- A mapping stores the record only if it differs from what its fields imply. An earlier release's mapping has none, so each of its added fields counts as late unless it is as a document would have added it. Such an alias is refused from the upgrade on, and only an update after the last node's upgrade ends that.
- Such a mapping cannot tell whether its `dynamic` was once false, which was first taken to be the end of it. Its documents can. The index counts as `inherited`, and `InheritedFields` reads, once for each field by which an alias excludes, that path of the documents that the index has no value for. The check begins when a coordinator starts or the alias is made, and the alias's searches wait for it, or get 503. Only a field that some document stores is then late. Counting all as late would have stopped the aliases of every older dynamic index. A new index stores a record from the start, and is never read so.

| option for aliases | against it |
| --- | --- |
| Make each document's count of fields searchable | It changes the segments' format. It would also hide older documents that have no such value, unless the index recorded which had unindexed ones. |
| Refuse a filter that excludes by any added field | Every field of a dynamic index is added, so most such aliases would stop. |
| **Chosen:** refuse only if the field may have been stored unindexed, until an `_update_by_query` has ended | It stops aliases whose earlier documents never had the field. |
| Scan the sources when the alias is made | It reads the whole index in one request, and misses an alias that is older than its field. |
| Check each hit's source, as a job does | Counts, aggregations and the choice of the top hits would still see the documents. |
| Have the nodes index earlier documents again by themselves | The whole cure, but replicas must agree on when, and the alias must wait until then. |

**Tests.** `AliasFiltersTest.aFieldThatIsMappedLateExcludesEarlierDocumentsToo` and the two after it. `anAliasHidesEarlierDocumentsByAFieldThatIsMappedLate`, `ReleasedLateFieldsTest`, and seeded sequences in `noOrderOfPutsAndMappingsMakesAnAliasShowWhatItExcludes`.
