# A late copyset with most of the shards emptied a repeated query

**Found by** the history tester, a model. With two of three shards late, a query that had been asked before got no hits of the third.

**Cause.** Its remembered floor was too high for one shard. The backup without a floor began only if half of the shards had answered, since fewer were
taken for a costly query.

**Fix.** The backup begins however few shards have answered.

**Cost.** A costly query with a floor may be ranked again on under half of the shards, as it already could be on more.

**Test.** `LateShardTest.aRepeatedQueryKeepsTheHitsOfAMinorityOfSoundShards`, in simulated time.
