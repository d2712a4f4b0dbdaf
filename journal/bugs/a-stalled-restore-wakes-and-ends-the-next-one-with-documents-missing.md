# A stalled restore ended the next one

**Found by** an outside tester, a model. The case is `a-stalled-restore-wakes-and-ends-the-next-one-with-documents-missing`.

**How it showed.** A paused command woke after its index had been deleted and created again. It ended the new restore with 38,560 of 100,000 documents.

**Cause.** Its requests gave only the index's name, so it reported as finished the shards that it had written to the old one.

**Fix.** Each request has the cluster's and the index's UUID. Two parts that race to create the index now both go on.

**Test.** `RestoreSafetyTest.theRequestsOfARestoreThatWasGivenUpReachNoLaterIndex` and `partsMayStartTogether`. The case watched the restore by `_count`, which is now refused as partial, so it ends with no verdict. Its replacement differs only in asking with `allow_partial_search_results=true`. With that the stalled command exits with 1, and the next restore ends with all 100,000 documents.
