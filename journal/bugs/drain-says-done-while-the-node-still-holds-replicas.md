# `drain` called a full node empty

Case: `drain-says-done-while-the-node-still-holds-replicas`. Found by the operator tester, a model.

**How it showed.** With a node that is no coordinator in `--url`, `drain` said "holds no replicas" within a second.

**Cause.** Any 400 was taken to mean that the node had left the cluster, and an answer with no count read as 0.

**Fix.** Only a count of 0, or the controllers' own word that no node has that name, ends the wait. After any other refusal the command asks again, for up to 60 s.

**Cost.** Nothing.

**Test.** `OperatorSlipsTest.drainTakesNoRefusalForAnEmptyNode`.
