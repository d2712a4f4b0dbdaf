# A takedown by query during a restore left most matches

**Found by** an outside tester, a model. The case is `takedown-by-query-during-a-restore-succeeds-and-leaves-most-matches`.

**How it showed.** It got 200 with half of the matches. The rest were served once they were restored.

**Cause.** Searches of a half-restored index passed for complete.

**Fix.** `RestoringSearches` makes them partial, and a job that meets such an answer gets 409. `cluster up` and `restore` had waited for a complete search, and now wait for every shard's answer.

**Test.** `RestoreSafetyTest.aHalfRestoredIndexNeverPassesForWhole`.
