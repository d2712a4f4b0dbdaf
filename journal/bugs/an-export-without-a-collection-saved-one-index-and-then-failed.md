# An export without `--collection` saved one index, and then failed

**Found by** a review, by a model. In a cluster of several indices, `backup` and `receipts` exported the first and then exited with 1. The files were sound, and could be taken for the whole cluster's.

**Cause.** The check came last, so that older schedules would go on saving something.

**Fix.** It comes before anything is written.

**Cost.** A schedule without `--collection` saves nothing once there is a second index. It failed before too.

**Test.** `RestoreSafetyTest.anExportThatNamesNoIndexIsRefusedBeforeItWritesEvenIfTheOtherIsClosed`.
