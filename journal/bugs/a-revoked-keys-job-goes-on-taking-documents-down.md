# A revoked key's job goes on taking documents down

**Open. Found by** the clients' tester, a model. Its case is `a-revoked-keys-job-goes-on-taking-documents-down`. No fix has been tried.

**How it shows.** A throttled `_takedown_by_query` took down about 50 more documents in 10 s, though every node refused its key by then. Cancelling the task stops it.

**Cause, as read.** The key is checked when the request begins. A job keeps only its `Caller`, which knows nothing of a revocation.

**Test.** None yet.
