# A swap back lets a write that got 500 undo a later noop

**Found by** an outside tester, a model. Its case is `a-swap-back-lets-a-write-that-got-500-undo-a-later-noop`.

A failed put spread in the retired index. An update through the alias got `noop`, and after a swap back the failed put stood.

**Cause.** A noop keeps its write id, which said that the retired index had supplied it, so the way back did not list it.

**Fix.** It lists all that was stored since the swap. That replaces a differing write from before the swap.

**Test.** `CopyHistoryTest.aSwapBackLetsNoFailedWriteUndoANoopOrLendItsVersion`.
