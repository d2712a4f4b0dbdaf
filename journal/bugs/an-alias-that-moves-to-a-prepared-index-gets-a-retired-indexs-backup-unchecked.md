# An alias on a prepared index got a retired index's backup unchecked

**Found by** the operator tester, a model. The case has this file's name.

**How it showed.** An alias moved to an index that awaited a restore. A retired index's backup was restored into it, and the alias served text that had been redacted.

**Cause.** Only moves and reindexes asked `RestoredCopies`, and at the move the index had no backup yet.

**Fix.** `RestorePlacement` asks it of each alias that the index has or had, and of its own name if another index had that. "Had" counts because the index stays a home of the name, which could then come back unchecked.

**Cost.** Such a restore needs another index, and a forced move afterwards.

**Tests.** `RestoredCopiesTest.aBackupThatMayLagFillsNoIndexWhichHasOrHadAnotherAlias`, and `RestoredRelativesTest.anIndexThatARestoredCopyHasReplacedGetsItsAliasBackByNoWay`.
