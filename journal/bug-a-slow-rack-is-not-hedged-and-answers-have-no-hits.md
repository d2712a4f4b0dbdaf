# A query that reached only a slow rack was never hedged

**Found by** the service tester, a model. With the disks of one rack of six nodes stalled, a third of the answers covered no shard.

**Cause.** A rack holds a replica of every shard, so it can get a whole query. Several attempts with no answer were taken for a costly query, which is
not hedged.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.aQueryThatReachesOnlyTheSlowRackIsHedged`, in simulated time.
