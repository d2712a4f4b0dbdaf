# A field that is mapped late excludes no earlier document

**Open.**

**How it shows.** An index with `"dynamic": false` stores documents with `"held": true`. The field is mapped afterwards. A job or an alias that excludes `held:true` is now accepted, and removes or shows those documents. A sub-field that is added later does the same.

**Cause.** A document is indexed by the mapping that it was written under. Nothing records whether earlier documents have an added field, or have been indexed again since.

**Way round.** Run `_update_by_query` after adding the field, and before the job or the alias.

**A fix** would make each document's count of fields searchable, so that an exclusion could leave out those that are older than its field. That changes the segments' format.

**Test.** `AliasFiltersTest.aFieldThatIsMappedLateExcludesEarlierDocumentsToo`.
