# A backup in parts silently reuses the last backups shards

Case: `a-backup-in-parts-silently-reuses-the-last-backups-shards`. Found by a tester, a model.

**How it showed.** Tuesday's parts read nothing, and the backup was Monday's.

**Cause.** `--part` implied `--resume`.

**Fix.** A part whose shard has a note is refused without `--resume`.

**Test.** `IncrementalBackupTest`.

**Cost.** A part that is run again needs `--resume`.
