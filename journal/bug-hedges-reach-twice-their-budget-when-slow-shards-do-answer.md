# Hedges reached three times their budget

**Found by** the service tester, a model. With four shard searches in five late by 30 ms on every replica, hedges added 31% against a budget of 10%.

**Cause.** A result that overlaps an earlier one is dropped whole, and its other shards were hedged with no budget. That hedge overlapped the next
result in turn.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.resultsThatOverlapAddNoHedgesPastTheBudget`, in simulated time.
