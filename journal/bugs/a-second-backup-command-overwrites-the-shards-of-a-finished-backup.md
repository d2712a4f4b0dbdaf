# A second backup command overwrites the shards of a finished backup

Case: `a-second-backup-command-overwrites-the-shards-of-a-finished-backup`. Found by a tester, a model.

**How it showed.** A command that woke late spoiled every shard of a sealed backup.

**Cause.** A folder's shards were written in place.

**Fix.** [Each attempt has its own files](../backup-protocol.md), and the seal is exclusive.

**Test.** `BackupTest.aCommandThatWakesLateChangesNothingOfASealedBackup`.

**Cost.** None.
