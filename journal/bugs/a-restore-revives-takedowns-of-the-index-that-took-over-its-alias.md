# A restore revived the takedowns of the index that took over its alias

**Found by** the operator's tester, a model, before any release had the code. Case: `a-restore-revives-takedowns-of-the-index-that-took-over-its-alias`.

**How it showed.** An index with no takedown was backed up and deleted. A new one took its alias, and got a takedown. The restored backup then served that id.

**Cause.** A lineage with no takedown ends with its last index. Only a new index's own name continued it, though any name would have joined a lineage that a takedown had kept.

**Fix.** After each command, `LineageIdentities.reviving` continues it by whatever name has come back: an index's own, an alias, or that of `succeeds`. `lineage=separate` waives it.

**Test.** `RestorePlacementTest.soDoesOneThatTakesAnyOfItsNamesAsAnAlias`.
