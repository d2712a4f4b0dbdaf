# A swap back assumes that the old index has what it supplied

**Found by** a tester, a model. Cases: `a-swap-back-after-an-override-of-the-retired-index-undoes-redactions-and-deletes` and `a-swap-back-loses-a-write-that-got-500-and-that-a-get-has-shown`.

**Cause.** The way back passed over all that had been copied from the old index. An override can lose such a version there, and so can one lost disk if its write got 500.

**Fix.** The first swap back compares every document, and returns those that differ.

**Cost.** It reads both indices, and so does the first trade. After an override, a swap back from a trimmed copy is refused.

**Open** for a trimmed copy when there was no override. All its documents differ, so a put that got 500, was copied, and was then lost with its one disk is not noticed. Refusing every difference would bar every swap back from such a copy. Checking that the trimmed document is a part of the whole one has not been tried.

**Tests.** `StoredAgainTest.aSwapBackReturnsWhatTheOldIndexSuppliedAndHasLost`, and the `@KnownBug` after it.
