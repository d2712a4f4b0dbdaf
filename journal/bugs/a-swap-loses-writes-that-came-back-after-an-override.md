# A swap loses writes that came back after an override

**Found by** an outside tester, a model. Its case is `a-swap-loses-writes-that-came-back-after-an-override`.

Writes that a returning node handed over after the reindex were gone after the swap.

**Cause.** They keep their old stamps, and the catch-up listed only new ones.

**Fix.** A swap is refused while a replica is left out, and afterwards compares every document and takedown. See [the record of copies](../record-of-copies.md).

**Test.** `CopyHistoryTest.aSwapWaitsForWhatAnOverrideLeftOutAndThenCarriesIt`.
