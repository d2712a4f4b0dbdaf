# `--dir` acted on another cluster

Case: `cluster-up-reports-success-while-another-cluster-answers-on-its-ports`. Found by the operator tester, a model.

**How it showed.** With cluster B on the ports of stopped cluster A, `cluster up --dir A` succeeded, and `takedown --dir A` took the document down in B.

**Cause.** A folder was only a list of URLs. Ports were checked only for a new folder, and any 200 counted as ready.

**Fix.** A command with `--dir` reads the cluster's id from the nodes' `membership` files and names it in every request. A node of another cluster answers 421, which the client treats as a request that was never sent. A node is launched only if its HTTP port is free, and `cluster up` ends by checking that no node has exited.

**What was tried or weighed.** An id in `cluster.json` would have changed its format and left old folders without one. A single check at a command's start would miss a swap during a long load. Trusting only the recorded pids would refuse nodes that were started by hand.

**Cost.** One header in each request. A user who may not read the data folders names no cluster, and is not protected.

**Test.** `OperatorSlipsTest.aFolderNeverStandsForAnotherClusterThatHasTakenItsPorts`, `ClientTest.aWriteThatReachesOnlyAnotherClusterFailsUnsent`.
