# Inner hits of several indices were sorted by raw bits

**Found by** the answers' tester, a model. Its case is `inner-hits-of-several-indices-are-sorted-by-raw-bits`.

**How it showed.** With a `long` in one index and a `double` in another, 7.75 came before 100 in a descending sort.

**Cause.** `SearchPlan.requireComparable` checked only the outer sort.

**Fix.** It checks each sort of `inner_hits` too, so such a search gets the same 400. OpenSearch compares a `long` with a `double`; here neither sort does.

**Test.** `SameHitsTest.aListOfIndicesChangesNoHitOrIsRefused`.
