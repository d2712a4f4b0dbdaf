# A reindex after a rollover revives a deleted id

**Found by** `RandomOperatorTest`, beyond its usual seeds.

An id was deleted after a rollover, and the new index was replaced by a copy. A reindex from the first index brought the id back.

**Cause.** The copy had no deletion record, and the first index counted as unrelated.

**Fix.** That index is stale for the name, so the reindex is refused. A copy keeps deletion records while an older relative exists, and a merge of a rollover's indices is compared with the last of them.

**Test.** `CopyHistoryTest.whatWasDeletedAfterARolloverDoesNotComeBackAfterASwap`, and the two that end in `RevivesNoDeletedId`.
