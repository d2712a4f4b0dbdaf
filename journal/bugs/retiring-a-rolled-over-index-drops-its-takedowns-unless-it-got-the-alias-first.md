# Retiring a rolled-over index drops its takedowns, unless it got the alias first (open)

**Found by** the tester of rollovers, a model. Case: `retiring-a-rolled-over-index-drops-its-takedowns-unless-it-got-the-alias-first`.

**How it shows.** An id is taken down in an alias's write index, and the writes roll over. Deleting the former index gets 200, where it usually gets a 400 that asks whether to join. A replay through the alias then gets 201. It takes two indices that got the alias in one request, or a former index that was reindexed and swapped after the rollover.

**Cause.** `AliasChange.moveOf` counts a lineage as left behind only if it got the alias strictly before the newest one.

**A fix, not yet tried,** counts every lineage that leaves an alias whose write index is in another.

**Test.** `MovedAliasesTest.theTakedownsOfAFormerWriteIndexOutlastIt`, which is expected to fail.
