# An alias that moved during a restore's takedowns destroyed the old index's documents

**Found by** the tester of [holds](../pending-joins.md#holds), a model. The case has this file's name.

**How it showed.** An alias moved from a live index to one whose restore was writing its takedowns. Both succeeded, and the live index lost the documents whose ids the backup had taken down.

**Cause.** The join's check lists the takedowns once, and the restore wrote more behind it. The restore checks only the present members of its lineage.

**Fix.** `JoinCheck` answers 503 while a member's restore is bound and its takedowns are not in place. If one is bound after that check, the controllers give the pending join up.

**Cost.** No join is implied with such an index until its restore has written the takedowns. If that was abandoned, resume it or delete the index.

**Tests.** `ImpliedJoinsTest`, and `RestoredCopiesTest.aJoinThatWasCheckedBeforeARestoreBeganIsNotMade`.
