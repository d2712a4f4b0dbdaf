# A backup took its mapping from a cut-off node

**Found by** an outside tester, a model. The case is `a-backup-takes-its-mapping-from-a-cut-off-node`.

**How it showed.** A backup was made in parts, and completed through a node that was cut off. It lacked an acknowledged field, so the restored copy answered wrongly.

**Cause.** The mapping came from `GET /{index}`, which shows what a node last heard. The lineage's marks could be as old.

**Fix.** Both come from `_backup/origin`, asked after the last page. A node answers that only once the controllers, or else a majority of each shard, have confirmed what it knows of the index.

**Test.** `RestoredRelativesTest.aNodeThatIsCutOffGivesABackupNoMapping`.
