# An update by query on the copy makes the swap undo a write that was read

**Found by** an outside tester, a model. Its case is `update-by-query-on-the-copy-makes-the-swap-undo-a-write-that-was-read`.

A redaction sat on a replica that was away during the reindex, and was read later. After an update by query on the copy, the swap brought the old text back.

**Cause.** The job's write passed for an edit of the copy, which stands.

**Fix.** If the reindex may have missed a write, an updated document that differs refuses the swap.

**Test.** `CopyHistoryTest.anUpdateByQueryInTheCopyUndoesNoWriteThatTheReindexMissed`.
