# `--dir` could still reach another cluster

Case: `dir-still-acts-on-another-cluster-on-its-ports`. Found by the tester of the commands' fixes, a model.

**How it showed.** `takedown --dir` acted on another cluster when the folder had never formed one or was wiped, or when the other ran an earlier release.

**Cause.** [The first fix](cluster-up-reports-success-while-another-cluster-answers-on-its-ports.md) named no cluster if it knew none, and relied on the server to check the name.

**Fix.** A command with `--dir` also requires that one of the folder's nodes is running.

**Cost.** If all of a folder's nodes were started by hand, and not by `cluster up` or `start-node`, they are reached with `--url`.

**Test.** `OperatorSlipsTest.aFolderNeverStandsForAnotherClusterThatHasTakenItsPorts`.
