# A late backup command replaces the mapping of a finished backup in a bucket

Case: `a-late-backup-command-replaces-the-mapping-of-a-finished-backup-in-a-bucket`. Found by a tester, a model.

**How it showed.** A held upload replaced `mapping.json` of a sealed backup.

**Cause.** It was written before the manifest, with no condition.

**Fix.** It follows the manifest, and is made from it.

**Test.** `BucketsTest.theMappingFollowsTheSealAndAResumeSuppliesIt`.

**Cost.** None.
