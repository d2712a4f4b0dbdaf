# `accept-loss` after a swap lost old documents and takedowns that every disk had

**Found by** a tester of overrides, a model. Its case is `accept-loss-after-a-swap-loses-old-documents-and-takedowns-that-every-disk-has`.

Every controller was put back from a copy that was older than a reindex, its swap and the deletion of its source. The deleted index came back without files, and health asked for `override trust`. After that the alias had 0 of 9 documents, and a taken-down id could be put. All of it was in the copy's folder on every node.

**Cause.** Only the controllers stored which indices exist.

**Fix.** The data nodes [keep the catalog](../kept-catalog.md), and the controllers adopt the latest before any node joins. That entry has the cost.

**What failed first.** The manual had steps to copy the folder under a new index of the same shape. They brought back the 9 documents, but not a put and a takedown that were only in the nodes' logs, and worked only for an index on three nodes.

**Tests.** `OverridesTest.anIndexThatEveryDiskHasOutlivesTheLossOfItsEntries`, which was marked `@KnownBug`, `KeptCatalogTest`, and the simulation's `OVERRIDE` seeds.
