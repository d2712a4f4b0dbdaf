# Retiring a rolled-over index drops its takedowns, unless it got the alias first

**Found by** the tester of rollovers, a model. The case has this file's name.

**How it showed.** An id was taken down in an alias's write index, and the writes rolled over. Deleting the former index got 200, where it usually gets a 400 that asks whether to join. A replay through the alias then got 201. It took two indices that got the alias in one request, or a former index that was reindexed and swapped after the rollover.

**Cause.** `AliasChange` counted a lineage as left behind only if it got the alias strictly before the newest one. That was a guess at which had taken the writes.

**Fix.** The catalog records it (`Alias.tookWrites`), for the lineage, so a copy inherits it. A lineage also counts if the alias has a write index elsewhere, since its takedowns keep puts out of that. And one that the alias left earlier counts when the alias is given a new write index, as when it is removed from all and made again on the newest. Nothing is joined.

**Rejected.** Counting every lineage that leaves would refuse the shrinking of an alias that was only ever searched. Counting only those beside an explicit write index misses the last holder, which takes the writes unasked.

**Tests.** `MovedAliasesTest.theTakedownsOfAFormerWriteIndexOutlastIt`, and `CatalogTransitionTest.anAliasWithAWriteIndexMovesWheneverItLeavesAnother` with the three after it.

**Cost.** More requests get the 400, and need `POST /OLD,NEW/_lineage` or `?lineage=separate`. Only an index with a takedown causes it. For an alias that 0.6 made, nothing says which indices took its writes before the upgrade, so only the other rules apply.
