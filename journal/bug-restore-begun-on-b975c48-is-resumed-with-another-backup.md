# Open: a restore that b975c48 began accepts another backup

Case: `restore-begun-on-b975c48-is-resumed-with-another-backup`. Found by the operator tester, a model.

**How it showed.** After an upgrade in the middle of a restore, `restore --resume` with a later backup succeeded, and 501 of 6,000 documents kept the first backup's version.

**Cause.** b975c48 did not record which backup it was restoring, so the upgraded cluster is bound to whichever comes next. A restored write yields to a copy that is there.

**Fix.** None yet. Refusing every such resume would break the upgrade step that the changelog gives. What is left to try: compare the restored documents with the backup before binding the cluster to it.

**Cost.** Nothing.

**Test.** `CutShortRestoreTest`, which is expected to fail.
