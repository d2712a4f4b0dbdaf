# One stuck copyset made an idle cluster refuse most searches

**Found by** the clients tester, a model. With the disks of one copyset stalled, 87% of 300 searches a second got 429.

**Cause.** The age of its unanswered calls counted as a queue, and each query held its place until its cutoff. So the window narrowed to four, which
could not help.

**Fix.** A copyset is stuck once each replica is silent, or has owed work for 300 ms and delivered none. Its wait is then no queue, and a query that
lacks only its shards gives up its place in the window, as for shards that are down. Sending it less work was dropped, since costly queries could then
have locked cheap ones out.

The grid showed the same kind of fault for a copyset that is slow at only some shards: half of 600 searches a second got 429, since a query that ran
out of time was taken for a sign of a hidden queue. It no longer is, if all that it lacks was left out of some reply.

The first attempt let a query go only once its attempt was overdue. Behind relays that came too late, and over half of the searches were still
refused.

**Cost.** Until the fault is noticed, searches that the window cannot hold are still refused: for 0.4 s at 600 a second in simulation, and for 1.2 s
behind relays.

**Test.** `SlowReplicaTest.aStuckCopysetRefusesNoSearch`, in simulated time.

**Since then.** The window [grows while a copyset is held up](one-slow-copyset-makes-an-idle-cluster-refuse-searches.md), which ends those refusals.
