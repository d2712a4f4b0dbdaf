# A write during a restore destroyed another routing's document

**Fixed. Found by** a tester, a model. The case is `a-write-during-a-restore-destroys-another-routings-document`.

**How it showed.** While a restore ran, tenant b put or deleted ids with a version. Tenant a's documents of those ids were never restored, and the command exited with 0.

**Cause.** The routing was checked against an id that was absent only for now, and the backup's copy then yielded.

**Fix.** A write with a routing gets 503 until the restore has ended. A backup's copy is never dropped for its routing.

**Test.** `RestoreGateTest.aWriteWithARoutingIsRefusedUntilTheEnd`.

**Cost.** A feed with routings waits for the whole restore.
