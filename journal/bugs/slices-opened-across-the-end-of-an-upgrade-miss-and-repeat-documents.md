# Slices that were opened across the end of an upgrade missed and repeated documents

**Found by** a developer, a model, as the price of [slicing by ids](../reads-across-changes.md#slices). No release had it.

**How it showed.** Slice 0 of 2 was read from a cluster with a node of 0.6, and slice 1 once that was upgraded. Together they gave some documents twice, and others never.

**Cause.** The rule of slicing changed with the feature version.

**Fix.** The controllers record each name's number of shards when the cluster reaches feature version 9 (`EarlyNames`). Those names keep the ids that their runs of shards had, whichever index they come to stand for. During the upgrade, a sliced scroll through an alias is refused if its index has a relative with another number of shards.

**Tests.** `SlicesTest`, `EarlyNamesTest`.

**Cost.** The catalog has an entry for each such name, for good.
