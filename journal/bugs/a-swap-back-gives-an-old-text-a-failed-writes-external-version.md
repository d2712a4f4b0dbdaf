# A swap back gives an old text a failed write's external version

**Found by** an outside tester, a model. Its case is `a-swap-back-gives-an-old-text-a-failed-writes-external-version`.

Version 10 got 500, and spread in the retired index. After a swap back, the text of version 7 had the number 10, which could then never be written.

**Cause.** A copy cannot lower a number, and so took on the higher one.

**Fix.** The swap is refused if a client has given the target's document the higher number.

**Test.** `CopyHistoryTest.aSwapBackLetsNoFailedWriteUndoANoopOrLendItsVersion`.
