# A slow node was never hedged for queries of a few milliseconds

**Found by** the history tester, a model. With one slow node, queries of 3 to 12 ms waited for their whole timeout and had no hits.

**Cause.** Such a query is cut in three, and all the pieces could go to one node. Several attempts with no answer were taken for a costly query, which
is not hedged.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.aQueryWhosePiecesAllGoToTheSlowNodeIsHedged`, in simulated time.
