# A backfill after a swap revives an id deleted since the rollover

**Found by** an outside tester, a model. Its case is `a-backfill-after-a-swap-revives-an-id-deleted-since-the-rollover`.

A reindex of a rollover's first index brought back a deleted id, once the second had been replaced by a copy.

**Cause.** The copy had no deletion record.

**Fix.** That of [the same bug in the model](a-reindex-after-a-rollover-revives-a-deleted-id.md).

**Test.** `CopyHistoryTest.whatWasDeletedAfterARolloverDoesNotComeBackAfterASwap`.
