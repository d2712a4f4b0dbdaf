# A restore trusts a removed standby through a cut off coordinator

Case: `a-restore-trusts-a-removed-standby-through-a-cut-off-coordinator`. Found by a tester, a model.

**How it showed.** A cut-off coordinator called a removed standby whole.

**Cause.** `GET /_standby` fell back on the last known state.

**Fix.** It answers 503 unless the controllers confirm the state.

**Test.** `StandbyTest.aCoordinatorThatIsCutOffCallsNoStandbyWhole`.

**Cost.** A restore from a standby, and `standby status`, need the controllers.
