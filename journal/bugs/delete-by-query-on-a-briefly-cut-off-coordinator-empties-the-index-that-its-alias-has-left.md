# A delete by query on a cut-off coordinator empties the index that its alias has left

**Found by** an outside tester, a model (case `delete-by-query-on-a-briefly-cut-off-coordinator-empties-the-index-that-its-alias-has-left`). An alias moved while a node was cut off for 3 s. A job sent there deleted all 20 documents of the old index.

**Cause.** After 1 s without the controllers the route went on with its old names, and nothing looked them up again.

**Fix.** A job begins through `Indices.withConfirmed`, and `IndexBinding` looks its names up at every try. See [the design](../what-a-job-relies-on.md).

**Test.** `OvertakenJobsTest.noJobBeginsOnNamesThatTheControllersHaveNotConfirmed`.
