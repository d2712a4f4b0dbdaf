# Pages of a random order with no seed skip and repeat hits

**Found by** a tester, a model. Its case is `pages-of-a-random-order-with-no-seed-skip-and-repeat-hits`.

**How it showed.** Paging 60 documents by `search_after` gave some twice and others never.

**Cause.** The time of each request stood in for the seed.

**Fix.** Such a `search_after` gets a 400 that asks for a seed. A scroll or a point in time has one time, and needs none.

**Test.** `FieldOptionsInSearchTest.aRandomOrderHasPagesOnlyWithASeed`

**Cost.** None.
