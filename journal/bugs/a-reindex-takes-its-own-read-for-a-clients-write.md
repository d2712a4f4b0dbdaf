# A reindex takes its own read for a client's write

**Found by** a tester, a model. Cases: `a-reindex-with-a-replica-away-takes-its-own-read-for-a-clients-write` and `a-reindex-into-an-emptied-index-with-a-replica-away-copies-nothing-and-the-swap-loses-all`.

**How it showed.** With a replica away, a reindex into an emptied index copied nothing and ended well. A backfill undid a redaction.

**Cause.** The copier's read stored the target's version again in the present view, and `Comparison` took that view for the time of the write.

**Fix.** A version counts as new only if its write id says so (`Copy.beganSince`). A guarded copy is replaced only if the same reindex made it.

**Tests.** `StoredAgainTest`, and `RandomOperatorTest.norWithNoopsAndReadsThatStoreAgain`.
