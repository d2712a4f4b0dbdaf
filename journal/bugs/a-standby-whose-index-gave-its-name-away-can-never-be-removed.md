# A standby whose index gave its name away can never be removed

Case: `a-standby-whose-index-gave-its-name-away-can-never-be-removed`. Found by a tester, a model.

**How it showed.** Every `standby remove` got 404, and health stayed yellow.

**Cause.** A standby was found only by a name of its lineage.

**Fix.** One with no name goes by that of its index at the second site, and health says so. The case failed again once swaps kept a replaced index, whose `replaced-` name then passed for a name of the lineage and silenced that warning. It counts now only while that index is open, and `remove` also takes the name that the standby was added under.

**Test.** `StandbyTest.aStandbyWhoseIndexGaveItsNameAwayGoesByItsOwn` and `orByTheNameThatItWasAddedUnder`.

**Cost.** `standby remove` reads the list of standbys a second time.
