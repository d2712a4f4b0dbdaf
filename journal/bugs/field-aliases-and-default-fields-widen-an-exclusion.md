# Field aliases and default fields widen an exclusion

**Fixed** before any release had them. Each made a `must_not` match more, in a takedown by query or an alias's filter. `ArchiveOptionsTest` has all three.

| how it showed | fix |
| --- | --- |
| Under `"dynamic": false`, a document with `"sealed": true` was stored though `sealed` was a field alias. No query on that name found it. | The write gets a 400, as it did under the other rules. |
| `exists` of an object passed over the field aliases in it. | It counts their fields. |
| A new `index.query.default_field` changed a filter's `query_string`, and the alias showed what it had hidden. | The change gets a 400 if any filter would read differently. |

**A name that documents had stored** could become an alias, as in OpenSearch, and excluding by it then passed them. Now `NewFieldAliases` reads that path of every document, if the index could have stored it, and the call gets a 400 that names one. Recording the name as a late field lost: a query knows only the alias's target, so every filter that excludes by the target would have stopped. `AliasFiltersTest.aFieldAliasTakesNoNameThatADocumentStores`.

**Writes during that check** were the last gap. The first design committed the alias, read the documents again, and undid it if need be. Until then an exclusion passed such a document, and for good if the coordinator died.

| option | against it |
| --- | --- |
| Commit the alias as unchecked, and refuse exclusions by it | A query knows only the alias's target, and a crash leaves a mapping that is half made. |
| Reserve the name, refuse puts of it, check, commit | After a crash those puts are refused until an operator finds out why. |
| **Chosen:** watch the name, check, and commit only under the same watch | It adds a component to `FieldRules`. |

A put with a value at a watched name ends the watch before it is written, by the path that adds a dynamic field, and the alias's call then gets a 409. So nothing is undone, a watch that a crash leaves is harmless, and the documents are read once. `NewFieldAliasesTest` has the interleavings. Reading the write path showed five more ways in:

| way | fix |
| --- | --- |
| A put that was sent before the watch, reached no replica, and is sent again in the new view | It ends as unknown (`StalledWriteTest`). |
| An unacknowledged put that only an absent replica has | The check needs all three replicas, and otherwise gets a 503. |
| A dynamic template for an object with an alias in it | The template gets a 400. |
| An alias inside an object with `enabled: false`, whose values no put's check reads | The mapping gets a 400. |
| A backup that read a document which was deleted, and the alias added, before it ended | The restore gets a 400 that says to restore without the alias. |

**`collapse` showed a value that `_source.excludes` hides.** OpenSearch does too, from its doc values. But nobody asked for that value, and beside a request's own `fields` it was hidden already. So it is left out. A sort value or a bucket's key is asked for by name, and paging needs it, so those stay.
