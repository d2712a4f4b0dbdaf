# After `accept-loss`, the swap sent again drops writes made since the override

**Found by** a tester of overrides, a model. Its case is `after-accept-loss-the-swap-sent-again-drops-writes-made-since-the-override`.

`accept-loss` gave up a reindex and its swap, but not the creation of the target. Clients then redacted and deleted in the old index. The swap was sent again, got 200, and undid both.

**Cause.** The edge and the family were in the lost entries, so the name moved as between strangers.

**Fix.** A loss raises `CopyRecord.firstRecorded` above every index that exists (`ForgottenCopies`). They are then like [indices from before the upgrade](a-copy-made-before-the-upgrade-is-swapped-in-without-its-writes.md): the first move of a name between two is refused if they share an id, and a new reindex makes the swap compare everything. Losses below feature version 7 must replay as they did, so they count once the cluster gets there.

**Cost.** That first move reads the receiver's ids. Two editions that were loaded apart, with the same ids, need `catch_up=false` once each way. A backup of an index from before the loss that has no alias may count as retired.

**Still open,** with no fix tried. By the code, a name may go back unchecked to an index that it has left for this one, even if a lost reindex has filled that since. The join of the two lineages is forgotten too, so a takedown misses the copy until the next reindex.

**Tests.** `OverridesTest.aCopyThatTheControllersHaveForgottenIsSwappedInOnlyAfterANewReindex`, which got 200 before, and `ForgottenCopiesTest`. `OverridesTest.aTakedownReachesACopyThatTheControllersHaveForgotten` is expected to fail.
