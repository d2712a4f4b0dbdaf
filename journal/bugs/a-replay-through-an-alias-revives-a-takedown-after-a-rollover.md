# A replay through an alias revives a takedown after a rollover

**Found by** a tester, a model. Case: `a-replay-through-an-alias-revives-a-takedown-after-a-rollover`.

**How it showed.** After `is_write_index` had moved, a replayed put of a taken-down id got 201, and the alias showed it.

**Cause.** Lineages were joined only when a name left an index.

**Fix.** A move of the writes joins too, with the usual check (`AliasChange.movesWithWrites`). If the alias had no write index just before, the operator must choose. See [swaps that do not guess](../swaps-that-do-not-guess.md).

**Test.** `MovedAliasesTest.takedownsFollowTheWritesOfARollover`, and the two after it.

**Cost.** A takedown is written to every index of the series, and a rollover copies the takedowns. One whose indices reuse ids needs `lineage=separate`.
