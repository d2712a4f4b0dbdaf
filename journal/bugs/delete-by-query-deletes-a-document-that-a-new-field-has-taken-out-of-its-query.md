# A job removes a document that a new field has taken out of its query

**Found by** an outside tester, a model (case `delete-by-query-deletes-a-document-that-a-new-field-has-taken-out-of-its-query`). With `must_not` on `hold`, a job removed a document that had got the index's first `hold` 8 s earlier.

**Cause.** The query was parsed once, when the unknown field matched nothing.

**Fix.** `Matches` parses the query and the alias's filter again whenever the mapping has changed. A version is read first, and then searched for by a mapping that has all its fields. The first fix also dropped every answer during which the query had changed, so that a job with `q` over all fields got nowhere while a load added a dozen fields a second. `now` stays that of the start. A query that no longer parses ends the job with 409.

**Test.** `OvertakenJobsTest.aDocumentThatHasStoppedMatchingIsSparedEvenByANewField`.
