# A search of all fields misses a word that moves to a new field

**Open. Found by** a developer, a model, while looking for other reads that are [planned on one state and run on another](../reads-across-changes.md).

**How it shows.** A document is edited from `note1: Jansen` to `note2: Jansen`, where `note2` is new to the index. A search of all fields that runs just then finds neither version.

**Cause.** The coordinator spells a pattern of fields out by its own mapping. `NamedSearches` searches again if that has changed, but only until one answer was complete.

**Fix.** None is built. To search again for each new field would starve searches while a load adds fields. To have shards read the query again, as they do an alias's filter, would send its text with every search that names no field, and they have no statistics to score a new field by.

**Test.** `HiddenDocumentsTest.soDoesOneWhoseWordMovesToANewField` is expected to fail.
