# An aggregation with `now` over several indices often gets 400

**Found by** an outside tester, a model. Its case is `an-aggregation-with-now-over-several-indices-often-gets-400`. It was in no release.

**How it showed.** Indices with equal mappings were said to read a date in different formats.

**Cause.** Each index's parser read the clock again, and `SearchPlan` had begun to compare their dates.

**Fix.** The plan reads the clock once for them all.

**Test.** `PagesTest.nowIsOneMomentForAllIndices`.
