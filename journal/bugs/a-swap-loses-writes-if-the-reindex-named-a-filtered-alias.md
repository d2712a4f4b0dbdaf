# A swap loses writes if the reindex named a filtered alias

**Found by** an outside tester, a model. Its case is `a-swap-loses-writes-if-the-reindex-named-a-filtered-alias`.

The swap got 200 and undid every write since the reindex.

**Cause.** Partial copies were not recorded.

**Fix.** They have edges, and their swap is refused if the source has been written. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aPartialCopyGetsTheNameOnlyIfNothingWasWritten`.
