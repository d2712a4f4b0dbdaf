# A swap is accepted after a second reindex that did not finish

**Found by** an outside tester, a model. Its case is `a-swap-is-accepted-after-a-second-reindex-that-did-not-finish`.

A trial copy was emptied, and its second reindex cancelled. The swap left 10 of 200 documents.

**Cause.** Only the first run was recorded.

**Fix.** An edge lists its unfinished runs. One stage would not do, since an earlier or a partial run may end meanwhile. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.everyRunHoldsTheSwapBackUntilItOrOneThatCoversItHasEnded`.
