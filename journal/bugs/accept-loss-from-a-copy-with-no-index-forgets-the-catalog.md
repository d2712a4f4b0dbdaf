# `accept-loss` from a copy with no index forgot the catalog

**Found by** a tester, a model. The case is `accept-loss-from-a-copy-with-no-index-forgets-the-catalog`.

The data nodes started 10 s after the override. Every index was gone, and a taken-down id could be put again.

**Cause.** With no group the recovery awaited nobody, though the fence then counts any two data nodes. The nodes overwrote their files.

**Fix.** Both go by `CatalogQuorum`, so it waits for all the data nodes but one. [Later nodes are checked as they join](../catalog-at-the-join.md).

**Test.** `RandomLossesTest.aCopyWithNoIndexWaitsForTheDataNodes`.

**Cost.** Such a recovery waits for the data nodes, or for `--without`.
