# An export after an override passed for whole

**Found by** a model, in reading [the same gap in jobs by query](a-job-by-query-after-an-override-says-done-and-the-left-out-copy-brings-its-matches-back.md).

While an override had left a copy out, `quillstone receipts` and `quillstone backup` exited with 0, though that copy may have acknowledged writes and takedowns that they lack. The first fix made both commands fail, and left files that every reader took for whole.

**Cause.** The doubt lived only in the exporting command, which asked once, at its start.

**Fix.** The coordinator that reads a page says which nodes were left out before or after that read. A list gathers them in its chain, so the signed line has them. A backup gathers them in each shard's note, and then in `backup.json`. `restore` refuses such files without `--even-if-left-out`. `verify-backup`, `verify-receipts` and `takedown --file` do their work and exit with 1.

- Refusing the export would leave a cluster that has just lost disks without a backup.
- Asking at the start and the end misses an override that is merged in between.
- An increment inherits no doubt from its base, since it compares every id's version.
- `--resume` reads a doubtful shard again once nothing is left out.
- The copies that an upgrade from an early release leaves out as a precaution do not count.

**Cost.** Scheduled exports report failure until each such node is back or given up. An earlier release's commands ignore the field.

**Tests.** `OverridesTest.noJobByQueryAndNoExportSucceedsWhileACopyIsLeftOut`, `BackupTest.aShardsNoteNamesACopyThatWasLeftOutOfJustOnePage` and `SignedListTest.aCopyThatWasLeftOutOfAnEarlierPageIsInTheSignedLine`.
