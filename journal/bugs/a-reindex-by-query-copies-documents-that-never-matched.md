# A reindex by query copies documents that never matched

**Found by** a tester, a model. Case: `a-reindex-by-query-copies-documents-that-never-matched`.

**How it showed.** A reindex of the public documents copied sealed ones that a client was deleting and putting again.

**Cause.** Its last step copies deletion records, with no query. An id that was listed as deleted could have a document by the time that it was read.

**Fix.** That step writes only deletions (`DocumentCopier.onlyDeletions`).

**Test.** `MovedAliasesTest.aReindexByQueryCopiesNoDocumentInPlaceOfItsDeletion`.

**Cost.** None.
