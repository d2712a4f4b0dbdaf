# A reindex with a query runs on after the swap, and undoes later writes

**Found by** an outside tester, a model (case `a-reindex-with-a-query-runs-on-after-the-swap-and-undoes-later-writes`). A second pass brought back a redacted text and a deleted document.

**Cause.** Only a whole copy had a guard, `onlyWhile`.

**Fix.** Every job's source and target has an `IndexBinding`, which fails once the index has been swapped, even if the request named the index itself. See [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.aJobThatNamesTheIndicesThemselvesStopsAtTheirSwap`.
