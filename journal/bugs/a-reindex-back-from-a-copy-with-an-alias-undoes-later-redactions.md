# A reindex back from a copy with an alias undoes later redactions

**Found by** an outside tester, a model. Its case is `a-reindex-back-from-a-copy-with-an-alias-undoes-later-redactions`.

A snapshot with an alias was reindexed into its source, which clients used by its own name. That undid a redaction and a delete.

**Cause.** A target with no alias was taken for a spare if the source had one.

**Fix.** Against a source that trails it, a target's own writes are always conflicts, but for those from before it was retired.

**Test.** `CopyHistoryTest.aCopyWithAnAliasUndoesNoWritesToASourceWithNone`.
