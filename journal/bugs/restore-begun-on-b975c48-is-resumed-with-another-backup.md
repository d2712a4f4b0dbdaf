# A restore that b975c48 began accepted another backup

Case: `restore-begun-on-b975c48-is-resumed-with-another-backup`. Found by the operator tester, a model.

**How it showed.** After an upgrade in the middle of a restore, `restore --resume` with a later backup succeeded, and 501 of 6,000 documents kept the first backup's version.

**Cause.** b975c48 did not record which backup it was restoring, so the upgraded cluster was bound to whichever came next. A restored write yields to a copy that is there.

**Fix.** Before it binds a cluster, `restore` reads a digest of each put and deletion record that has been restored, and refuses a backup that lacks one. Clients' own writes have another stamp, and are not compared. Refusing every such resume would have broken the upgrade step that the changelog gives, and `_mget` would not have shown deletion records.

**Cost.** One walk over the empty shards for each new restore. To resume one of b975c48, one more reading of the cluster and of the backup, and up to 24 bytes of the command's heap for each restored document.

**Test.** `CutShortRestoreTest`.

**An absent replica** may alone have a write of the first backup. So the walk of such a cluster first hears every replica, and gets a 503 that names the node.
