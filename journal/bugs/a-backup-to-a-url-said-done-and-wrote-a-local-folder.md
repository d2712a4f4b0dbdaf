# A backup to a URL said done, and was in a local folder

**Found by** an outside tester, a model. `backup s3://offsite/monday`, `receipts --out` and `verify-backup` all exited with 0, and the files were under `./s3:`.

**Cause.** Java takes any text for a path, and missing folders are made.

**Fix.** `LocalPath` reads every path of every command and of a node's file. It refuses a URL, and what `scp` and other backup tools take for a remote place.

**Cost.** A relative path that looks like one needs `./` before it. A name with a time of day does not.

**Test.** `LocalPathsTest`, which finds each option by its type.
