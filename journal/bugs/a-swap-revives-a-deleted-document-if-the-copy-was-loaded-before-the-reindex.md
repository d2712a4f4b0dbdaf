# A swap revives a deleted document if the copy was loaded before the reindex

**Found by** a tester, a model. Its case has the same name.

**Cause.** A reindex deletes nothing, and the swap looked only at what had been written since.

**Fix.** `Copy.preloaded` records that the target had documents. Its first swap compares everything, and is refused where such a document differs from the source's.

**Rejected.** Carrying the delete. Nothing says which of the two was written later.

**Cost.** That swap reads both indices. One after `op_type: create` is refused where the two differ.

**Test.** `StoredAgainTest.aDocumentThatTheCopyHadBeforehandUndoesNoDelete`.
