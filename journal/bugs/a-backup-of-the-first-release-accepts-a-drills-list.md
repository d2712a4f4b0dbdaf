# A backup of the first release accepted a drill's list

A lead of the fixer of the commands, a model, shown by the next one, a model, with the test below.

**How it showed.** A backup in format 1 was restored for a drill. A second restore took the drill's list without a word, though that lacks the real cluster's later takedowns.

**Cause.** Such a backup names no cluster, so the list was compared with nothing, and the drill did not record that it was restored.

**Fix.** A cluster that is restored from such a backup has `unknown` in `restored_from`. With a backup in format 1, the list of any restored cluster needs `--list-of-successor`.

**Cost.** None. No fix is possible for the list of an unrelated cluster, or of a drill under an earlier release: the files hold nothing that tells. Those are refused only if they lack one of the backup's takedowns.

**Test.** `TakedownsInRestoreTest.aBackupThatNamesNoClusterRefusesTheListOfItsDrill`.
