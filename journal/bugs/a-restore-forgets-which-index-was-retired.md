# A restore forgets which index was retired

**Open. Found by** a reviewer of the code, a model. It has no script.

**How it shows.** An index and the copy that replaced it are both restored. An alias then moves to the retired one with a 200, though that lacks every write since the swap. Takedowns hold in both.

**Cause.** A backup has its lineage, but not the [record of copies](../record-of-copies.md). `NameGate` guards only moves within a family, and restored indices are in none.

**What would fix it.** A binding could put the index in its relatives' family, with no edge. Every move of an alias to a restored backup would then need `?catch_up=false`, the usual rollback too. That has not been tried.

**Test.** `RestoredRelativesTest.anAliasDoesNotMoveToARestoredIndexThatWasRetired`, marked `@KnownBug`.
