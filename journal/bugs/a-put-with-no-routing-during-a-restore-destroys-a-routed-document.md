# A put with no routing during a restore destroys a routed document

**Found by** a tester, a model. The case has this file's name.

**How it showed.** During a restore, a put with an external version and no routing got 201 for an id whose routed document was still to come. That document was never restored, and the command exited with 0.

**Cause.** `RestoreGate` held back only writes that named a routing, and the backup's copy yielded to the client's number.

**Fix.** Before the takedowns are in place, which is when puts are first let in, the command looks for a routing in the backup. If there is one it has the index marked as routed. The gate refuses all puts and deletes of a routed index until the end. A feed of a backup with no routings goes on as before.

**What failed.** We first let the routed copy replace the client's put. That passed the case, but it threw away an acknowledged write, could not tell it from a rightful delete and put, and missed a put that was under way. A flag in the manifest would not cover the backups of 0.6.

**Also.** A copy that won a tie (`RestoredTies`) lost the flag by which a document of an earlier release answers to any routing. It now keeps it.

**Tests.** `RestoreSafetyTest.aFeedWaitsForTheEndOnlyIfTheBackupHasRoutings` and `RestoredTiesTest`.

**Cost.** A backup with no routings is read once more, by each command that starts before the takedowns are in place. A feed waits for the whole restore of a backup with routings.

**What is left.** The mark needs this release's command, and a cluster that has no node of 0.6. It is not made for a restore that an earlier release took past its takedowns, or for bundles that a program sends by itself without `routed=true`.
