# A put with no routing during a restore destroys a routed document

**Found by** a tester, a model. The case has this file's name.

**How it showed.** During a restore, a put with an external version and no routing got 201 for an id whose routed document was still to come. That document was never restored, and the command exited with 0.

**Cause.** `RestoreGate` held back only writes that named a routing, and the backup's copy yielded to the client's number.

**Fix.** The gate refuses all puts and deletes until the end, unless a command has looked through the backup and said that it has no routing. A coordinator of 0.6 has no such gate, so until the upgrade has ended the command refuses a backup with routings, and so does each upgraded coordinator. If a client has taken such an id all the same, in a restore that was begun under 0.6, the restore fails and names the id.

**What failed.** We first let the routed copy replace the client's put. That passed the case, but it threw away an acknowledged write, could not tell it from a rightful delete and put, and missed a put that was under way. We then had the command announce routings, which left the gate open for the command of 0.6, and for a restore that was past its takedowns. A flag in the manifest would not cover the backups of 0.6.

**Also.** A copy that won a tie (`RestoredTies`) lost the flag by which a document of an earlier release answers to any routing. It now keeps it.

**Tests.** `RestoreSafetyTest.aFeedWaitsForTheEndOnlyIfTheBackupHasRoutings`, `RestoreGateTest.soIsAnyUnlessTheBackupIsKnownToHaveNoRoutings` and `RestoredTiesTest`.

**Cost.** Each command reads a backup with no routings once more. A feed waits for the whole restore if the backup has routings, if an earlier release's command makes it, or if the upgrade ends during it.

**What is left.** The command of 0.6, through a coordinator of 0.6, behaves as that release did.
