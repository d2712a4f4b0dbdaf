# A revoked key's job goes on taking documents down

**Found by** the clients' tester, a model. Its case is `a-revoked-keys-job-goes-on-taking-documents-down`.

**How it shows.** A throttled `_takedown_by_query` took down about 50 more documents in 10 s, though every node refused its key by then. Cancelling the task stops it.

**Cause.** The key was checked only when the request began.

**Fix.** `JobMandate` ends a job once its key is revoked.

**Test.** `SecurityTest.aJobEndsWithItsKeyAndIsHiddenFromTheNextKeyOfThatName`.
