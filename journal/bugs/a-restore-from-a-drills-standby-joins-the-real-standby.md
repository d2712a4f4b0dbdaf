# A restore from a drills standby joins the real standby

Case: `a-restore-from-a-drills-standby-joins-the-real-standby`. Found by a tester, a model.

**How it showed.** A drill's takedown reached the real standby.

**Cause.** The mark of the standby's own index passed into every cluster that was restored from it.

**Fix.** `RestoreSource.identityIn` uses that mark only at the site that holds it, and only for a restore that reads it.

**Test.** `StandbyTest.aRestoreIntoTheSecondSiteTakesNothingFromADrillsStandby`.

**Cost.** One more request for each restore.
