# A restore forgot which index was retired

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** An index and the copy that replaced it were both restored. An alias then moved to the retired one with a 200, though that lacked every write since the swap.

**Cause.** A backup had its lineage, but nothing of the [record of copies](../record-of-copies.md). `NameGate` guards only moves within a family, and restored indices are in none.

**Fix.** A backup's origin says whether its index was `lagging`: retired, unfinished, waiting for its swap, or itself from such a backup. The controllers keep that with the restore, and `RestoredCopies` lets no name move to that index or its copies without `?catch_up=false`. An earlier release's backup does not say, so it replaces no other index of its cluster without the flag.

**Rejected.** Putting a restored index in its relatives' family, with no edge: the usual rollback would need the flag too.

**Costs and limits.**

- A copy that clients use by its own name, beside its source, counts as waiting for its swap.
- A name that has stood for nothing in the cluster may be given to any index, since backups have no aliases.
- A backup that is resumed, or made in parts, records where its index stood during the last command.
- An earlier release's `restore` command passes none of this on.

**Tests.** `RestoredRelativesTest.anAliasDoesNotMoveToARestoredIndexThatWasRetired`, `anAliasMovesToTheBackupOfAnUnswappedCopyOnlyOnTheOperatorsWord` and `aBackupThatDoesNotSayWhetherItLaggedReplacesOnlyItsOwnIndex`.
