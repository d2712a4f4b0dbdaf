# `remove_index` with a star deleted every index

Found by an outside tester, a model, on 5c2822c0. Its case is `remove-index-with-a-star-deletes-every-index`.

**How it showed.** `remove_index` of `*` got 200, and left no index.

**Cause.** Only `DELETE` had the guard.

**Fix.** Both go through `IndexChanges.toDelete`. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.noDeletionTakesEveryIndex`.
