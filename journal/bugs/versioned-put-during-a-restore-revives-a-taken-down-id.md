# A put during a restore brought back a taken-down id

Case: `versioned-put-during-a-restore-revives-a-taken-down-id`. Found by the operator tester, a model.

**How it showed.** A feed replayed versioned puts during a restore. Ids that the backup had as taken down got 201, and were served until their shard was restored.

**Cause.** The backup's own takedowns were written among its documents, and versioned puts were let in from the cluster's creation.

**Fix.** `restore` writes the backup's takedowns, as well as the list's, before any document. `RestoreGate` refuses a versioned put until the controllers have counted a bundle, which shows that the takedowns are in. No format changed. That proof was false for a restore that f9b1651 began, and [a record of its own](a-settled-bundle-passes-for-takedowns-in-place.md) has replaced it.

**What failed.** The first gate refused a restore's own puts too. Real nodes send those around it, but the simulation does not, and its restores never ended. That reached the main line for a few minutes.

**Cost.** Versioned puts get 503 until the restore's first bundle. The command holds the backup's receipts in memory, and reads the shards that have any once more.

**Test.** `RestoreGateTest.aPutWithAVersionIsRefusedUntilTheTakedownsAreInPlace`. `RecordsTest.aRestoreKeepsWhatClientsWriteBeforeAndWhileItRuns` expected 201 for such a put before the restore, which is this bug. It now expects 503, settles an empty first bundle, and goes on as before.
