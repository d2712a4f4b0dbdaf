# Health told a limited key the names of other indices

**Found by** a developer, a model, who checked [Y21](../warnings-reread.md). It has no script.

**How it showed.** A restore, or a fault of one index's store, put that index's name into `warnings`, which every key could read.

**Cause.** Health chose the indices that it counts by the key, but passed on all that the nodes report.

**Fix.** Those reports are free text, with paths and causes, so no filter by name could be trusted. A limited key gets one sentence in their place. It keeps the colour, and the warnings about its own indices' replicas. `_cat/nodes`, `_nodes` and the metrics were read: they have totals, and no index's name or text.

**Test.** `StatusApiTest.aLimitedKeyReadsNoWarningThatMayNameAnotherIndex`.
