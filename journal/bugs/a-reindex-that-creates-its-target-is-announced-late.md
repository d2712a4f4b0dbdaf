# A reindex that creates its target is announced late

**Open.** With `action.auto_create_index`, a reindex creates its target, and is [announced](../announced-reindexes.md) only once that has opened. If its coordinator dies in between, the target is empty and no record links it to the source. A swap is then accepted, and with `remove_index` it deletes the only copy.

**To see it.** Send the reindex, kill its coordinator as soon as another node lists the target, and swap. In both of two runs, 0 of 20 documents were left. A client that leaves at that moment does no harm.

**Until it is fixed,** create the target first, as the manual does, and swap only after a 200.

**The fix** is for the creation to carry the announcement, which changes the controllers' log.
