# A query that reached only a slow rack was never hedged

**Found by** the service tester, a model. With the disks of one rack of six nodes stalled, a third of the answers covered no shard.

**Cause.** A rack holds a replica of every shard, so it can get a whole query. Several attempts with no answer were taken for a costly query, which is
not hedged.

**Fix.** A gather with no answer after 38 ms hedges one attempt, as a scout (`Hedges`), and another after 76 ms. If a scout answers first, its peer is
blamed and the other attempts are overdue. Scouts never repeat more shards than the gather has, unless it has only one or two.

Three other designs were dropped. Counting peers, as the review proposed, misses a rack. Counting racks misses two slow nodes of different copysets. A
scout of a few shards would overlap the whole result of a costly query, which would then be thrown away.

`RoutingTest.aQueryThatIsSlowEverywhereIsNotHedged` demanded no hedge at all on six nodes. Until something answers, that query and this fault send the
coordinator the same messages, so no fix for slow nodes in general could pass it. `aQueryThatIsSlowEverywhereRepeatsTwoLeavesAtMostAndIsNeverTripled`
stands beside it, and the old test was kept as an open bug until [that was fixed](a-costly-query-is-hedged-though-no-replica-is-slow.md). The new one allows the scouts, and it adds three nodes, relays and long timeouts. On three nodes the old code hedged a costly query again every 38
ms.

The first fix had a fault of its own. With two of three nodes slow, every scout could go to the second slow one, so that none won and nothing was
learned. A peer that has left a hedge unanswered now comes after its fellows for hedges until it finishes a ranking
(`RoutingTest.theOneSoundReplicaIsFoundAfterOneQuery`). Such old faults also counted for so much that a scout could go back to the node that was slow
now. They now count for less than having failed this query (`aFaultThatMovesFromNodeToNodeCostsNoAnswer`).

**Cost.** A costly query repeats the work of up to two leaves, within the budget. On three nodes, a query whose first attempt and scout both meet a
slow replica is not tried on the third. That takes two slow nodes of the three.

**Test.** `SlowReplicaTest.aQueryThatReachesOnlyTheSlowRackIsHedged`, in simulated time.

**Since then.** [Trials](two-slow-nodes-of-three-cost-the-first-searches.md) find the third node, and a costly query that is being computed gets no scout.
