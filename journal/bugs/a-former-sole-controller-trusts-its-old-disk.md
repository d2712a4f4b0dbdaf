# A former sole controller trusts its old disk

**Mended before any release, by refusing the change. Found by** an outside tester, a model, with real processes.

**How it showed.** A complete answer had a taken-down document, in two runs of two.

1. A cluster has one controller. Its folder is copied, and a coordinator and a replica are cut off.
2. `controllers set` adds two more. A takedown is acknowledged, and marks the absent replica.
3. The two new controllers pause, and the first restarts on the copy.
4. The coordinator and the replica reach it again, and read no mark from it. That lasts until the other two return.

With the first controller on its own disk, the searches got 503.

**Cause.** By that copy it is the only voter, so it asks nobody. The two that were cut off know no better. One old disk of three is within the promises, but here it is a majority of the former set.

**The mend.** `ControllerChoice` refuses any change from a sole controller. From three or five, it takes two old or empty disks to make a former majority, and the promises now name that.

| rejected | why |
| --- | --- |
| Have it notice | What those three nodes hold and hear is just what they would after a plain restart, in a cluster that never changed. |
| Have a sole controller hear two replicas of every shard before it serves | It would make every such cluster wait at each start, for a change that few make. |

**Test.** `ChangingControllersTest.aSoleControllerIsNotChanged`.
