# An alias that has spanned two lineages leaves its takedowns behind

**Found by** the tester of collections, a model, from reading `AliasChange`. In six ways an alias came to serve a taken-down id from a freshly loaded index, with a 200 at every step:

- Once moved by adding and then removing, it was later removed and added, or its index was deleted and another created with it. Even a join in between did not help.
- It stood for a third index too, and was added and then removed, or removed and then added. In one request both were refused.
- It was added to the new index, and the old one was deleted.
- It was removed in a request that also deleted some unrelated index.

**Cause.** The rule for a move in two steps saw only an alias that ended with one lineage, in a request that deleted nothing. And an alias that had ever spanned two left no trace, so that it could not join unrelated indices by accident.

**Fix.** One rule: an alias that leaves a lineage for a newer one has perhaps moved, whichever step comes first. `CollectionCatalog.leftBehind` keeps what it has left. A deletion counts as the removal of its aliases. None of these joins anything: each is refused if takedowns would be left.

**Cost.** A job that deletes the oldest of an alias's yearly indices gets a 400 if that has takedowns, until it says `?lineage=separate`. Its requests are those of a move, so nothing can tell the two apart.

**Rejected.** Forgetting that an alias has spanned, once it has one lineage again. Taking `all` from the opinions and then from the dockets, and giving it to new opinions, would then join those to the dockets for good.

**Test.** `CatalogTransitionTest.anAliasOfSeveralMayHaveMovedInWhateverOrderItComesAndGoes`, and the two after it.
