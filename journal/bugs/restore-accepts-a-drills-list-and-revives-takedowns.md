# A restore accepted a drill's list

Case: `restore-accepts-a-drills-list-and-revives-takedowns`. Found by the tester of leads, a model.

**How it showed.** A list exported from a drill's cluster, which lacked the real cluster's later takedowns, was accepted.

**Cause.** Any cluster that descended from the backup's was trusted to know all of its takedowns.

**Fix.** The list of a descendant is refused unless the operator says, with `--list-of-successor`, that it took the first cluster's place.

**What was tried or weighed.** Recording when a cluster branched off would not do: the files of a drill and of a successor are alike, and only the first cluster's fate differs.

**Cost.** A restore with a true successor's list needs the flag.

**Test.** `OperatorSlipsTest.noTakedownIsRevivedByALinkADrillOrTheOrderOfARestore`.
