# A restore forgot which index was retired

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** An index and the copy that replaced it were both restored. An alias then moved to the retired one with a 200, though that lacked every write since the swap.

**Cause.** A backup had its lineage, but nothing of the [record of copies](../record-of-copies.md). `NameGate` guards only moves within a family, and restored indices are in none.

**Fix.** A backup's origin says whether its index was `lagging`: retired, unfinished, waiting for its swap, or itself from such a backup. It also lists the names that the index had. The catalog keeps both for the restored index and its copies, and `RestoredCopies` lets no other name come to show them without `?catch_up=false`. An earlier release's backup does not say, so it replaces no other index of its cluster without the flag.

The first fix guarded only moves from a name's home. A tester, a model, found six ways round it within half an hour, which have files of their own.

**Rejected.** Putting a restored index in its relatives' family, with no edge: the usual rollback would need the flag too.

**Costs and limits.**

- A copy that clients use by its own name, beside its source, counts as waiting for its swap.
- An earlier release's backup may get any name that has no home in the cluster.
- The parts of a backup that an earlier release wrote do not say [where its index stood](a-resumed-backup-forgets-that-its-index-lagged.md).
- An earlier release's `restore` command passes none of this on.

**Tests.** `RestoredRelativesTest.anAliasDoesNotMoveToARestoredIndexThatWasRetired`, `anAliasMovesToTheBackupOfAnUnswappedCopyOnlyOnTheOperatorsWord` and `aBackupThatDoesNotSayWhetherItLaggedReplacesOnlyItsOwnIndex`.
