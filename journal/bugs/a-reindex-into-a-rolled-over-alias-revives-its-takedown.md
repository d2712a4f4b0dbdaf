# A reindex into a rolled-over alias revives its takedown

**Found by** the tester of rollovers, a model. Case: `a-reindex-into-a-rolled-over-alias-revives-its-takedown`.

**Cause.** A put through an alias looks for takedowns in its other lineages. A reindex resolved the alias to its write index, and looked nowhere else.

**Fix.** A reindex refuses an alias that has a lineage besides those of its target and its sources, and says to join them or to name the index.

**Cost.** A program that reindexes into such an alias must do one of those. An alias that gains a lineage while the reindex runs is not checked again.

**Test.** `MovedAliasesTest.aReindexIntoAnAliasRevivesNoTakedownOfItsOtherIndices`.
