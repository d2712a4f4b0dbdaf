# `takedown` through an alias refused lines that name its index

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** Hits from a search of an alias have the index's own name as `_index`. `takedown --collection ALIAS --file` refused them all.

**Cause.** It compared the two names as text.

**Fix.** If they differ, it asks once what the alias stands for.

**Test.** `RestoredRelativesTest.aTakedownThroughAnAliasTakesLinesThatNameItsIndex`.
