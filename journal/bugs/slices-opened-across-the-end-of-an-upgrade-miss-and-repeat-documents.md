# Slices that were opened across the end of an upgrade missed and repeated documents

**Found by** a developer, a model, as the price of [slicing by ids](../reads-across-changes.md#slices). No release had it.

**How it showed.** Slice 0 of 2 was read from a cluster with a node of 0.6, and slice 1 once that was upgraded. Together they gave some documents twice, and others never.

**Cause.** The rule of slicing changed with the feature version.

**Fix.** The controllers record each name's number of shards when the cluster reaches feature version 9 (`EarlyNames`). Those names keep the ids that their runs of shards had, whichever index they come to stand for. During the upgrade, a sliced scroll through an alias is refused if its index has a relative with another number of shards.

**Open.** Slices still do not fit if a copy with another number of shards is made, swapped in and left alone between two of them, all during the upgrade: a node of 0.6 cannot slice by another number. Nor do they if an alias had indices with different numbers of shards under 0.6, and one is replaced during the export: nothing says whose runs the newcomer takes over.

**Tests.** `SlicesTest`, two of whose tests are expected to fail, and `EarlyNamesTest`. On real processes, four slices of 300 documents that spanned a rolling upgrade and a swap gave 225 of them before the fix, and each once after it.

**Cost.** The catalog has an entry for each such name, for good.
