# A deleted document returns in a copy that was only checked

**Found by** a tester, a model. Case: `a-deleted-document-returns-in-a-copy-that-was-only-checked`.

**How it showed.** A reindex's node died with the only copy of one batch. A client deleted one of its documents, the reindex was run again, and the alias went to the copy after a check. When the node returned, so did the document.

**Cause.** A catch-up that only checks writes no deletion record, and heard only a majority of the target.

**Fix.** `CatchUp` passes [the gate](../hearing-every-replica.md) on the target. A `DELETE` of a source whose name may yet go to its copy gets that 503 too, where it would have left the copy unusable.

**Test.** `AbsentReplicaTest`, and `StalledWriteTest.aCopyIsNotSentAgainOnceACatchUpHasBegun`.

**Cost.** Partial swaps, trades and such deletions get 503 while a replica of the copy is away.
