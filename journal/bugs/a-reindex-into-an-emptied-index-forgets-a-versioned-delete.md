# A reindex into an emptied index forgets a versioned delete

**Found by** a tester, a model. Its case's name begins the same.

**How it showed.** A new index was tried out with a document, and emptied. After a reindex and a swap, a late put of version 4 revived the document, which had been deleted with version 5.

**Cause.** A reindex copied a deletion record only for an id that the target had never had.

**Fix.** Where neither index has the document, a reindex and a swap both give the target the source's higher number (`Comparison.lacksNumberOfDelete`). The swap matters if the trial is emptied only after the reindex.

**Cost.** One write for each such id.

**Test.** The first two of `ExternalVersionsTest`.
