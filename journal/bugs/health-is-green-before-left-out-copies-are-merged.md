# Health is green before left-out copies are merged

**Found by** `OverridesTest`, on a busy machine. An outside tester, a model, had once seen green just after `accept-loss`.

**How it showed.** After `accept-loss` and a restart, health was green, yet a swap got the 400 for a left-out copy. The manual says that health is yellow until such a copy is merged in. Nothing was lost.

**Cause.** The colour went by the replicas' states, and a node can serve while its copy is left out. After a loss it also serves before it has declared its copies.

**Fix.** The controllers name each running data node that their ledger has as left out, or as undeclared since a loss. The test that failed is unchanged.

**Cost.** Health is yellow for a little longer after an override, or an upgrade from `f9b1651` or earlier.

**Test.** `HealthAfterLossTest`, which failed before the fix.
