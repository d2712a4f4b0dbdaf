# A backup of the first release got none of its original's takedowns

**Found by** an outside tester, a model. The case is `a-first-release-backup-restored-beside-its-original-gets-none-of-its-takedowns`.

**How it showed.** Restored beside its upgraded original, it served what had been taken down since.

**Cause.** Such a backup names no cluster, and unknown was taken for unrelated.

**Fix.** A list of this release tells the lineage. Without one, `restore` asks for `--copy-of` or `--lineage separate`, unless the cluster is too new to be the backup's.

**Test.** `RestorePlacementTest.aBackupThatNamesNoClusterIsInDoubtOnlyWhereItMayBeFrom`.
