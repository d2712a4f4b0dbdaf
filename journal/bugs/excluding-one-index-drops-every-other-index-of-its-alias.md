# Excluding one index dropped every other index of its alias

Found by an outside tester, a model, on 5c2822c0. Its case is `excluding-one-index-drops-every-other-index-of-its-alias`.

**How it showed.** `news-*,-wire-1999` found nothing, though the alias `news-all` also led to `wire-2024`. The answer said that it was complete.

**Cause.** The selection was a set of names, so it could only drop a whole alias.

**Fix.** It is now a set of indices, each with the filters by which it was reached. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.anExclusionLeavesTheOtherIndicesOfAnAlias`.
