# A search of all fields missed a word that moved to a new field

**Found by** a developer, a model, while looking for other reads that are [planned on one state and run on another](../reads-across-changes.md#new-fields).

**How it showed.** A document was edited from `note1: Jansen` to `note2: Jansen`, where `note2` was new to the index. A search of all fields that ran just then found neither version. Likewise `-jansen` showed a new document with that word, and a filter, a job or `exists` on an object missed one.

**Cause.** The coordinator spells a pattern of fields out by its own mapping. It searched again if that had changed, but only until one answer was complete, and only if it had heard of the change.

**Fix.** `OpenNames` collects a request's patterns, and its names of no field. A shard with a later field that fits refuses the first try. In the second, each shard reads the query again for the documents that have such a field. An alias's filter always does that, and a job always takes the refusal.

**Tests.** `HiddenDocumentsTest`: `soDoesOneWhoseWordMovesToANewField`, and the two after it.

**Cost.** Nothing for a search that names only mapped fields. Any other sends its open names, and may take one more try and a read of the controllers while fields are added.
