# Two names of an ended lineage went to indices that were not joined

**Found by** a developer, a model, who followed a lead on three real nodes. It has no script.

**How it showed.** An index with two aliases and no takedown was deleted. One request gave the aliases to two other indices. A takedown through the first left the document served through the second. With two requests the indices were joined.

**Cause.** Whoever continues an ended lineage gets its other names only after the command. Within one command both names were free, so neither was a move.

**Fix.** `AliasChange.jointHeirs` finds such indices, and the request implies their join.

**Test.** `AliasMoveTakedownsTest.twoNamesOfAnEndedLineageJoinTheIndicesThatGetThemInOneRequest`.
