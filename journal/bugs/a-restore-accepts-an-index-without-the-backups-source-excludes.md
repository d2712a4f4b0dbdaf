# A restore accepts an index without the backups source excludes

Case: `a-restore-accepts-an-index-without-the-backups-source-excludes`. Found by a tester, a model.

**How it showed.** Each hit of the restored index had the excluded values.

**Cause.** Only fields and settings were compared, and not even those if the index had added fields.

**Fix.** `RestoredMapping` compares excludes, `dynamic`, disabled objects and the root's options too, also in an index that has grown.

**Test.** `RestoreSafetyTest.anIndexThatWouldShowOrMapMoreThanTheBackupsIsRefused`.

**Cost.** A prepared index that differs is refused, unless `--mapping` names its mapping.
