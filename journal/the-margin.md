# Spend the margin while a late answer is unlikely

**The problem.** The shards got 200 ms of a search's 250, and 175 while searches were refused. The rest guards against a collection that meets a search at its cutoff. But at the peak under one search in 200 gets that far, and most of those would have been complete a little later.

**The rule.** An answer is late only if it runs to its cutoff *and* its coordinator is held up just then. `LateRisk` measures both shares over 10 s, and the margin is 25 ms while their product is under 0.005%. Stalls are seen in the ticks of the searches' loop, and in how long searches have lain in their sockets. It always expects stalls for 0.1% of the time, and the next search to be cut off. So a coordinator with little traffic, or with a shard that is down, keeps the margin that it had.

Simulated with the real askers, 27 leaves of 8 cores and slow shards, in eight seeds. The model's coordinators have a collection of 20 to 50 ms every 10 s, and lose up to a quarter of their time to their hosts.

| | missed, before | after | late, before | after |
| --- | --- | --- | --- | --- |
| 35,000 a second with pauses, which is past the model's goodput | 5.44% | 4.37% | 0 of 560,000 | 3 |
| 30,000, with two replicas of a copyset paused each second | 5.05% | 3.53% | 0 of 360,000 | 0 |

Every seed that had misses gained.

**Cost.** A stall of 25 to 50 ms can now make an answer late, at a coordinator that had been calm.

| not built | why |
| --- | --- |
| 25 ms always | With a shard down every search runs to its cutoff, and each collection makes some late. |
| 25 ms unless there was a stall in the last seconds | Real coordinators collect every 5 s, and their longest pauses average 28 ms, so the margin would hardly ever be spent. |
| Under 25 ms | The kernel dates an arrival only to 4 or 8 ms, and the client's own way is not counted at all. |

**Tests.** `MarginTest`, and `SearchApiTest.theCoordinatorChoosesTheMargin`.
