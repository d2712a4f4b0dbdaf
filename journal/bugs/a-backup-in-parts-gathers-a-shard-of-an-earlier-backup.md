# A backup in parts gathered a shard of an earlier backup

**Found by** the author of [the backups' protocol](../backup-protocol.md), a model, by reasoning.

**How it showed.** Two machines kept their working folders, and swapped their shares. Each folder then had Monday's files of one share and Tuesday's of the other. Gathering let Monday's replace Tuesday's, and `--resume` sealed them with exit code 0.

**Cause.** Both nights' files had the same names, and nothing said that a part had been used already.

**Fix.** A part's files and notes have a tag of their own, and `--resume` takes each shard's latest note. The cluster also counts each index's backups in parts, and a note has the count that it was read under. One with a lower count is read again. That covers a part that did not run or was not gathered, and a script that always gives `--resume`.

**Not chosen.** An age limit would be a guess. Going by the time of the last backup of any kind would have an hourly increment void a long backup in parts.

**Cost.** Of two backups in parts of one index that overlap, the later reads its shards again. If an earlier part was never completed and this one's is missing, the backup is one that began then, as its manifest and `--resume` say.

**Tests.** `BackupTest.ofPartsThatAreGatheredInAnyOrderTheLatestCountsOrNone` and `IncrementalBackupTest`.
