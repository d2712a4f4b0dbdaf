# A swap is accepted though its reindex has copied nothing

**Found by** an outside tester, a model. Its case is `a-swap-is-accepted-though-its-reindex-has-copied-nothing`.

A reindex's coordinator died early. The swap got 200 and left 0 of 2,000 documents.

**Cause.** The copy went on record only after the count and the join, so the swap passed for a rollover.

**Fix.** `BeginCopy` is applied before the reindex is answered. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.everyRunHoldsTheSwapBackUntilItOrOneThatCoversItHasEnded`.
