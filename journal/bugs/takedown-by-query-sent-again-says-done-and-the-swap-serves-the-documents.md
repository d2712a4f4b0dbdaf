# `_takedown_by_query`, sent again, says done, and the swap serves the documents

**Found by** an outside tester, a model. The job's coordinator was killed between a reindex and its swap. A second job ended well, and the swap then served 316 of 8,000 sealed documents. Case: `takedown-by-query-sent-again-says-done-and-the-swap-serves-the-documents`.

**Cause.** The batches under way had reached only the first index. There they no longer matched, so no later job found them.

**Fix.** Every coordinator sweeps a shared lineage for unfinished takedowns. The job's end and the swap each wait for a sweep. See [the design](../half-done-takedowns.md).

**Test.** `HalfDoneTakedownTest.theClusterFinishesItWithinSecondsThoughItsCoordinatorIsDead` and `aNameMovesOnlyOnceItIsFinished`.
