# Puts wait behind a load at a starved replica while the controllers are down

**No promise is broken, and nothing was changed** but a sentence of the promises. **Found by** a tester, a model: 166 puts failed in two outages of 8 s.

**Repeated** with three data nodes and three controllers on four shared cores. One data node was stopped for 88 ms in every 100, and four clients sent bulks.

| that replica, and | puts that got 500 | takedowns that failed |
| --- | --- | --- |
| Two controllers paused | 0 of 63 | 0 of 31 |
| The load | 2 of 234, just after an outage | 0 of 110 |
| Both | 55 of 151 | 0 of 83 |

Every acknowledged put was there afterwards, and no item of a bulk failed.

**Cause, as read.** With no controllers there is no mark, so a write needs all three replicas. A replica indexes puts in the order of its log, and the load's share of that queue takes the starved one over 2 s. A bulk waits for as long as there is progress, and a takedown overtakes. The 500 is true: two replicas have the put.

**Not built.** Small puts could overtake as removals do. That would put a second order into the path of every put, for a case that takes three faults and a load. Answering on two replicas would break promise 2.

**Still open.** `BulkLoadTest.withoutControllersASmallPutPassesALoadAtASlowReplica` shows it with a slow disk, and is expected to fail.
