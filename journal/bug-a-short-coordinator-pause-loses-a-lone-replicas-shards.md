# A short pause of the coordinator lost a lone replica's shards

**Found by** the service tester, a model. With two replicas down, a pause of 100 ms made searches partial that had 2 s.

**Cause.** The pause ended the read of the marks, so replicas had to ask a peer, and a lone one has none. A query kept its first evidence for every
retry.

**Open.** Its test is marked as a known bug.

**Test.** `LateShardTest.aLoneReplicaIsSearchedAlthoughOneReadOfTheMarksFailed`, in simulated time.
