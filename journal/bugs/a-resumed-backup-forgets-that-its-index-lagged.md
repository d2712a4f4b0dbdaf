# A resumed backup forgot that its index had lagged

**Found by** the developer of [the rule on restored indices](a-restore-forgets-which-index-was-retired.md), a model. It has no script.

**How it showed.** A copy's shards were backed up with `--part` before its swap, and `--resume` completed the backup after it. The alias then moved to the restored index with a 200, though that lacked writes from before the backup.

**Cause.** The manifest said where the index stood during the last command.

**Fix.** Each shard's note has the origin that it was read under, and the manifest takes the worst of them.

**Cost and limit.** One field in a note. An earlier release's note lacks it, and is passed over. An earlier release that resumes this one's backup copies every shard again.

**Test.** `RestoredRelativesTest.aBackupThatIsCompletedAfterTheSwapLagsAsItsFirstPartDid`.
