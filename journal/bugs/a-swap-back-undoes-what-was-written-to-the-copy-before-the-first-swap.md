# A swap back undoes what was written to the copy before the first swap

**Found by** an outside tester, a model. Its case is `a-swap-back-undoes-what-was-written-to-the-copy-before-the-first-swap`.

Corrections made in the copy vanished when the alias moved back.

**Cause.** The way back began at the swap's view.

**Fix.** It takes all that the old index did not supply, which write ids now show. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aSwapBackBringsWhatWasWrittenToTheCopyBeforeItsSwap`.
