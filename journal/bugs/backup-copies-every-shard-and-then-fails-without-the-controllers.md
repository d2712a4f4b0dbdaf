# A backup failed without the controllers

**Found by** an outside tester, a model. The case is `backup-copies-every-shard-and-then-fails-without-the-controllers`.

**How it showed.** It copied every shard, and then failed after 60 s.

**Cause.** It read the cluster's settings from a majority of the controllers.

**Fix.** `_backup/origin` gives them, as the coordinator last heard them if the controllers do not answer.

**Test.** `BackupWithoutControllersTest`.
