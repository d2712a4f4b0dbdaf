# A reindex from an alias goes on reading the retired index

**Found by** an outside tester, a model (case `a-reindex-from-an-alias-copies-deleted-and-unredacted-documents-after-a-swap`). Its copy had text that had been redacted or deleted through the alias 15 s earlier.

**Cause.** `Matches` kept the index of the start. It also copied whatever version an id had by its turn, whether or not that still matched.

**Fix.** The source has an `IndexBinding` too. `MatchReader` copies only a version that it read both before and after a search that found its id. See [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.everyKindOfJobStopsOnceItsNameHasChanged`.
