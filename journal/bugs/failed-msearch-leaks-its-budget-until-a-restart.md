# An `_msearch` with one bad query failed whole, and leaked its budget

**Found by** the stress tester, a model. One item whose boosts multiplied to NaN gave a 500 for the whole request. After a few of those, every large item of any `_msearch` got 429 until a restart.

**Cause.** Only an `ApiException` was turned into an item's result. Any other left before the release was attached, while the items already started went on to take their bytes.

**Fix.** Any failure of an item, in parsing or in presenting it, becomes that item's result. So the release always runs.

**Cost.** None.

**Test.** `ResponseSizeTest.anItemOfAnMsearchThatFailsForAnyCauseFailsAlone`.
