# A standby passes for a lineage whose restore died before its takedowns

Case: `a-standby-passes-for-a-lineage-whose-restore-died-before-its-takedowns`. Found by a tester, a model.

**How it showed.** A standby had the mark of a lost site, and none of its takedowns.

**Cause.** The binding gave the lineage the backup's marks at once.

**Fix.** They are [lacking](../coverage.md) until the takedowns are in place.

**Test.** `RestorePlacementTest.aBackupsMarksAreNotCoveredUntilItsTakedownsAreInPlaceEvenIfItsIndexIsDeleted`.

**Cost.** The standby is given all takedowns again after such a restore.
