# One cut link stopped every `erased` receipt

Case: `one-cut-link-stops-every-erased-receipt-while-health-is-green`. Found by the operator's tester, a model.

**How it showed.** The coordinator with the first name, which had no clients, was cut off from one replica. No receipt came to say `erased`, and health was green.

**Cause.** Only that coordinator asked the replicas.

**Fix.** The other coordinators take turns at an extra round, one for every four of its own.

**Cost.** A quarter more of these polls. Behind a cut link a receipt says `erased` some minutes later.

**Test.** `ErasureRulesTest.anotherCoordinatorStepsInForOneThatCannotReachAReplica`.

The case's `--new-node` is [another bug](a-move-to-a-node-that-reaches-no-peer-never-ends.md).
