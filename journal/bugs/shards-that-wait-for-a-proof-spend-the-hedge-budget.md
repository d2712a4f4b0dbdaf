# Shards that waited for a proof spent the hedge budget

**Found by** a reviewer, a model, by reading, and shown in simulation by the fixer of hedging, a model. Without a majority of controllers, hedges took three quarters of their allowance where slow shards needed a tenth.

**Cause.** A node in two copysets then proves each by a different peer. The reply for the first left out the shards of the second, and whatever a reply leaves out is hedged at once.

**Fix.** A result says whether other shards of its item were waiting for a proof. Those are then hedged as any unanswered attempt is, after 38 ms.

**Cost.** An added component in `ShardReply.Result`.

**Test.** `SlowReplicaTest.shardsThatWaitForAProofLeaveTheBudgetToSlowShards`. It was not run on real processes.
