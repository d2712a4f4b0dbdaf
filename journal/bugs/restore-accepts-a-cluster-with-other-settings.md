# A restore accepted a cluster with another k1 or b

Case: `restore-accepts-a-cluster-with-other-settings`. Found by an earlier tester of the commands, a model, whose script was lost. The fixer of the commands, a model, reproduced it with the test below.

**How it showed.** `restore` succeeded on a cluster whose `k1` was not the backup's, which then ranked differently.

**Cause.** It compared only the fields, since a backup in format 1 has no settings.

**Fix.** It compares the settings too, from format 2 on. The backup itself was sound: a cluster made from its `mapping.json` describes itself as the first one did.

**Cost.** A restore can no longer change the settings.

**Test.** `TakedownsInRestoreTest.aClusterThatWouldRankOtherwiseIsRefused`.
