# A standby passes for a backup that ended while its join was waiting

Case: `a-standby-passes-for-a-backup-that-ended-while-its-join-was-waiting`. Found by a tester, a model.

**How it showed.** A restore took the standby of an index that was joined during the backup.

**Cause.** Any mark of the backup's last lineage let it pass.

**Fix.** It must have one that the backup [began with](../coverage.md). So must a list.

**Test.** `StandbyTest.aJoinThatWaitsForTheLinkHoldsUpNothingElseAndNoExportClaimsTooMuch`.

**Cost.** None. A backup of 0.6 has no such record, and is judged as before.
