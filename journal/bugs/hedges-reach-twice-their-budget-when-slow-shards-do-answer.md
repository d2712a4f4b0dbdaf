# Hedges reached three times their budget

**Found by** the service tester, a model. With four shard searches in five late by 30 ms on every replica, hedges added 31% against a budget of 10%.

**Cause.** A result that overlaps an earlier one is dropped whole, and its other shards were hedged with no budget. That hedge overlapped the next
result in turn.

**Fix.** The other shards of a dropped result rest again on an attempt that still runs them (`Hedges.handBack`), and a further hedge needs the budget
like any other. They are rerouted only if no attempt runs them.

**Cost.** With the budget spent, such shards wait for the slower attempt.

**Test.** `SlowReplicaTest.resultsThatOverlapAddNoHedgesPastTheBudget`, in simulated time.
