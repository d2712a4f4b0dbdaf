# One stuck copyset made an idle cluster refuse most searches

**Found by** the clients tester, a model. With the disks of one copyset stalled, 87% of 300 searches a second got 429.

**Cause.** The age of its unanswered calls counted as a queue, and each query held its place until its cutoff. So the window narrowed to four, which
could not help.

**Open.** Its test is marked as a known bug.

**Test.** `SlowReplicaTest.aStuckCopysetRefusesNoSearch`, in simulated time.
