# After `accept-loss`, the swap sent again drops writes made since the override

**Found by** a tester of overrides, a model. Its case is `after-accept-loss-the-swap-sent-again-drops-writes-made-since-the-override`.

`accept-loss` gave up a reindex and its swap, but not the creation of the target. Clients then redacted and deleted in the old index. The swap was sent again, got 200, and undid both.

**Cause.** The edge and the family were in the lost entries, so the name moved as between strangers.

**Fix.** The data nodes [keep the catalog](../kept-catalog.md), with the edge, the join and the alias, so nothing is forgotten.

**The first fix** remains for a loss at which too few data nodes were heard, or that an earlier release accepted. It raises `CopyRecord.firstRecorded` above every index that exists (`ForgottenCopies`). They are then like [indices from before the upgrade](a-copy-made-before-the-upgrade-is-swapped-in-without-its-writes.md): the first move of a name between two is refused if they share an id. It cannot bring back the join of the two lineages.

**Tests.** `OverridesTest.aTakedownReachesACopyThatTheControllersHaveForgotten`, which was marked `@KnownBug`. `aCopyThatEveryNodeHasForgottenIsSwappedInOnlyAfterANewReindex` and `ForgottenCopiesTest` cover the first fix.
