# A late copyset with most of the shards emptied a repeated query

**Found by** the history tester, a model. With two of three shards late, a query that had been asked before got no hits of the third.

**Cause.** Its remembered floor was too high for one shard. The backup without a floor began only if half of the shards had answered, since fewer were
taken for a costly query.

**Open.** Its test is marked as a known bug.

**Test.** `LateShardTest.aRepeatedQueryKeepsTheHitsOfAMinorityOfSoundShards`, in simulated time.
