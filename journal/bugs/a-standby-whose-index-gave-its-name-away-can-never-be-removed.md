# A standby whose index gave its name away can never be removed

Case: `a-standby-whose-index-gave-its-name-away-can-never-be-removed`. Found by a tester, a model.

**How it showed.** Every `standby remove` got 404, and health stayed yellow.

**Cause.** A standby was found only by a name of its lineage.

**Fix.** One with no name goes by that of its index at the second site, and health says so.

**Test.** `StandbyTest.aStandbyWhoseIndexGaveItsNameAwayGoesByItsOwn`.

**Cost.** None.
