# A swap back still stripped documents that once came from the trimmed index

**Found by** the tester of the swaps' fixes, a model. Case: `a-swap-back-still-strips-documents-that-once-came-from-the-trimmed-index`.

**How it showed.** Index a was copied to b, and b back to a with `_source`. After an update there, the swap back put the trimmed document over b's whole one.

**Cause.** `Comparison.mayStrip` excused a document that had been copied from the trimmed index, even if that was before it was trimmed.

**Fix.** It excuses none.

**Cost.** A swap back is also refused for a document that it, or a reindex back, has carried over whole, and that is updated again afterwards. Put that one whole.

**Test.** `CopyHistoryTest.aSwapBackStripsNoDocumentThatOnceCameFromTheTrimmedIndex`.
