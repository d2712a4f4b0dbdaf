# An override during read errors deleted the only copies

Case: `override-during-read-errors-deletes-the-only-copies`. The core tester, a model, saw it in the code, and the fixer, a model, wrote the case.

**How it showed.** Part of each large segment could not be read on all three nodes, and the operator ran `override trust`, as health advised. When the disks worked again, documents were gone for good.

**Cause.** A damaged file was removed once its shards served. That is right after a witness has made up for it, but an override makes up for nothing.

**Fix.** A node that sees its group overridden keeps each damaged file that it cannot read, and notes that in an empty `N.segment.keep`, which outlasts a restart.
It tries the file every 30 s, and salvages it once it can be read. The controllers [remember the override](node-that-misses-an-override-deletes-its-unreadable-files.md) for a node that misses it.

**Cost.** If the sectors are really bad, health stays yellow and no receipt of that node says `erased` until the operator deletes the file. Health names it.
We chose that over a time limit, since only the operator can know that the disk will not recover.

**Tests.** `PassingReadErrorTest`, `PassingDamageTest.storesHearOfAnOverrideBeforeTheyAreToldToLetFilesGo`.
