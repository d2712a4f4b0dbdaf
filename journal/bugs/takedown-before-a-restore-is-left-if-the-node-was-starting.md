# A takedown before a restore was left while the cluster formed

Case: `takedown-before-a-restore-is-left-if-the-node-was-starting`. Found by the tester of the commands' fixes, a model.

**How it showed.** Run just after the nodes of a `--restoring` cluster had started, `takedown` left its id as absent, and the restore served it.

**Cause.** [The first fix](takedowns-given-before-a-restore-as-the-manual-says-are-left-and-revived.md) asked once, and took a 503 for "not restoring".

**Fix.** It asks until the cluster answers, for up to 60 s.

**Cost.** Nothing.

**Test.** `OperatorSlipsTest.takedownWaitsToLearnWhetherTheClusterIsBeingRestored`.
