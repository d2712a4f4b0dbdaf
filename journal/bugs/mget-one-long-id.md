# One long id failed a whole `_mget`

**Found by** a tester, a model, beside OpenSearch. One id of 513 bytes gave a 400, and none of the other documents.

**Cause.** Each id was checked as a put's is.

**Fix.** An id that no document could have is not found, and is not sent to the replicas.

**Cost.** None.

**Test.** `DocumentApiTest.anIdThatNoDocumentCouldHaveIsNotFoundAmongThoseOfAnMget`.
