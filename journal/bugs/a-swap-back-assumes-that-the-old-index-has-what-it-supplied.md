# A swap back assumes that the old index has what it supplied

**Found by** a tester, a model. Cases: `a-swap-back-after-an-override-of-the-retired-index-undoes-redactions-and-deletes` and `a-swap-back-loses-a-write-that-got-500-and-that-a-get-has-shown`.

**Cause.** The way back passed over all that had been copied from the old index. An override can lose such a version there, and so can one lost disk if its write got 500.

**Fix.** The first swap back compares every document, and returns those that differ.

**Cost.** It reads both indices, and so does the first trade. After an override, a swap back from a trimmed copy is refused.

**A trimmed copy** differs in every document, so those were still passed over. That could undo a noop in the copy: a put that had got 500 before the swap spread in the old index afterwards. Now the trimmed document must be a part of the whole one (`TrimmedSources`), or the swap back is refused. If it may be a noop, the whole one is stored again, above any failed write that is still unseen.

Refusing every possible noop was rejected, since the catch-up's own reads look the same while a replica is away. The filter is not on record, so a field that only the old index has counts as left out. By the code that hides no lost put: a partial reindex reads by a majority, so only an override can lose what it has copied.

**Tests.** `StoredAgainTest.aSwapBackReturnsWhatTheOldIndexSuppliedAndHasLost` and the three after it, `TrimmedSourcesTest`, and `SwapsTest.aSwapBackFromATrimmedCopyKeepsANoopAndTheWholeDocument`.
