# A slow node was never hedged for queries of a few milliseconds

**Found by** the history tester, a model. With one slow node, queries of 3 to 12 ms waited for their whole timeout and had no hits.

**Cause.** Such a query is cut in three, and all the pieces could go to one node. Several attempts with no answer were taken for a costly query, which
is not hedged.

**Fix.** The same as for [the slow rack](a-slow-rack-is-not-hedged-and-answers-have-no-hits.md): a gather with no answer hedges one attempt as a
scout, however many attempts it has.

**Cost.** A costly query repeats up to two of its attempts.

**Test.** `SlowReplicaTest.aQueryWhosePiecesAllGoToTheSlowNodeIsHedged`, in simulated time.
