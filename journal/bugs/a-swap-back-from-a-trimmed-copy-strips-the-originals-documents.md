# A swap back from a trimmed copy strips the original's documents

**Found by** an outside tester, a model. Its case is `a-swap-back-from-a-trimmed-copy-strips-the-originals-documents`.

After a reindex with `_source` and its swap, a swap back replaced whole documents with trimmed ones. It took an update by query, or only reads during the swap.

**Cause.** The way back did not know that the way there had trimmed. And a read compared its id, and took what the old index had from its own predecessor for a stale copy.

**Fix.** An edge records that it trims. The way back carries deletes and whole puts, and refuses an update that would replace a whole document. What a retired index had at its swap is not stale.

**Test.** `CopyHistoryTest.aSwapBackPutsNoTrimmedDocumentOverAWholeOne`.
