# An override deleted logs that could not be read yet

**Found by** the tester of the storage fixes, a model.

**How it showed.** Three nodes started while most of their logs could not be read, and the operator ran `override trust`, as health advised. When the disks worked again,
140 of 999 acknowledged documents were left, and a document that had been taken down was back.

**Cause.** `KeptLogs` removed a [kept file](a-log-that-cannot-be-read-for-a-minute-is-thrown-away.md) once its shards served, though an override makes up for nothing.
[Segments](override-during-read-errors-deletes-the-only-copies.md) had the same mistake.

**Fix.** A node that sees an override of those shards keeps its files until a reading meets no bad block, and notes that in an empty `log/override.unreadable`, which outlasts a restart.
What a reading gives goes into the log, and from there to the peers.

The controllers [remember the override](node-that-misses-an-override-deletes-its-unreadable-files.md) for a node that misses it.

**Cost.** If the sectors are really bad, health stays yellow and that node erases nothing until the operator deletes the file. Health names it.

**Tests.** `KeptLogTest.anOverrideDeletesNothingThatCannotBeReadYetEvenAfterARestart` and `anOperatorCanGiveTheFileUpByDeletingIt`.
