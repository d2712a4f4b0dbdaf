# The wildcard `*` matches text that has no word

**Open. Found by** an outside tester, a model. Its case is `wildcard-star-matches-empty-text`. No fix has been tried.

**How it shows.** `exists` without `wildcard: *`, the usual search for empty text, finds nothing. An empty `prefix` acts alike.

**Cause, as read.** `ValueQueries.wildcard` turns `*` into `Query.Exists`, which needs no term.

**Test.** `OpenBugsTest.aStarNeedsAWord`, which is expected to fail.
