# Field aliases and default fields widen an exclusion

**Fixed** before any release had them. Each made a `must_not` match more, in a takedown by query or an alias's filter. `ArchiveOptionsTest` has all three.

| how it showed | fix |
| --- | --- |
| Under `"dynamic": false`, a document with `"sealed": true` was stored though `sealed` was a field alias. No query on that name found it. | The write gets a 400, as it did under the other rules. |
| `exists` of an object passed over the field aliases in it. | It counts their fields. |
| A new `index.query.default_field` changed a filter's `query_string`, and the alias showed what it had hidden. | The change gets a 400 if any filter would read differently. |

**A name that documents had stored** could become an alias, as in OpenSearch, and excluding by it then passed them. Now `NewFieldAliases` reads that path of every document, if the index could have stored it, and the call gets a 400 that names one. It reads them again after the change, for writes that came meanwhile, once the replicas are level (`NewFieldAliasesTest`), and undoes it if need be. Recording the name as a late field lost: a query knows only the alias's target, so every filter that excludes by the target would have stopped. `AliasFiltersTest.aFieldAliasTakesNoNameThatADocumentStores`.

**`collapse` showed a value that `_source.excludes` hides.** OpenSearch does too, from its doc values. But nobody asked for that value, and beside a request's own `fields` it was hidden already. So it is left out. A sort value or a bucket's key is asked for by name, and paging needs it, so those stay.
