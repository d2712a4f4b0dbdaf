# A node that was slow at most of its shards was never avoided

**Found by** the service tester, a model. With one of three nodes slow at nine shard searches in ten, a fifth of the answers were partial, at any
rate.

**Cause.** Its quick reply for the other tenth made it look idle, so it kept its third of the work. Hedging that took three times the budget. Nothing
counted how many of a peer's shards were overdue.

**Fix.** The same as for [the low rate](one-slow-node-empties-most-answers-at-a-low-query-rate.md): the shards that a peer leaves out are charged
to its account, and an overdrawn peer is avoided.

**Cost.** Three additions for each assignment of shards to a peer.

**Test.** `SlowReplicaTest.aNodeThatIsSlowAtMostShardsIsAvoided`, in simulated time.
