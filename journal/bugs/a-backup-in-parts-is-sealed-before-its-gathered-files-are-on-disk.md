# A backup in parts is sealed before its gathered files are on disk

Case: `a-backup-in-parts-is-sealed-before-its-gathered-files-are-on-disk`. Found by a tester, a model.

**How it showed.** `backup.json` was synced, and the copied shards never were.

**Cause.** Only the writer of a shard synced it.

**Fix.** The seal forces every file that it names.

**Test.** `BackupTest.everyFileIsForcedBeforeTheSealWhoeverPutItThere`.

**Cost.** Two more syncs for each shard.
