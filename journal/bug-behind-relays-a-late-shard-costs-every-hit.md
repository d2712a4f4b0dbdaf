# Behind relays, a late shard cost every hit

**Found by** the service tester, a model. With one copyset late, searches with snippets covered no shard. Without relays they had the other shards'
hits.

**Cause.** A relay held its results for half of its time, and the coordinator's one backup began at half of its own, a moment before they came.

**Open.** Its test is marked as a known bug.

**Test.** `LateShardTest.behindRelaysTheSoundShardsStillGetTheirTextRound`, in simulated time.
