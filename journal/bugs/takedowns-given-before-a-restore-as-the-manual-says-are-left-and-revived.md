# The manual's recipe for late takedowns did nothing

Case: `takedowns-given-before-a-restore-as-the-manual-says-are-left-and-revived`. Found by the operator tester, a model.

**How it showed.** `takedown ID` on a new, empty `--restoring` cluster left the id as absent, and the restore then served it.

**Cause.** The command leaves ids that no document has, to catch typos. Before a restore every id is such an id.

**Fix.** On a cluster that is being restored the command includes absent ids. The advice in the error of `receipts --out` now names `--include-absent`.

**Cost.** One more request for each command. A typo during a restore is taken down, and the output says that no document had the id.

**Test.** `OperatorSlipsTest.noTakedownIsRevivedByALinkADrillOrTheOrderOfARestore`.
