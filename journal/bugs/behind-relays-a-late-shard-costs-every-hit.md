# Behind relays, a late shard cost every hit

**Found by** the service tester, a model. With one copyset late, searches with snippets covered no shard. Without relays they had the other shards'
hits.

**Cause.** A relay held its results for half of its time, and the coordinator's one backup began at half of its own, a moment before they came.

**Fix.** A relay passes on what it has after a third of its time. A round that has no answer at half time gets another backup at three quarters.
Starting that one at the first part to arrive was tried, and lost the parts that came a moment later.

**Cost.** A relay sends more replies for a query that takes between a third and half of its time.

**Test.** `LateShardTest.behindRelaysTheSoundShardsStillGetTheirTextRound`, in simulated time.
