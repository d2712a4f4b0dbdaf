# One stalled disk stopped the repair of other nodes' shards

**Found by** a tester, a model. The case is `one-stalled-disk-stops-the-repair-of-other-nodes-shards-for-good`.

A lost node's replicas were given to a node whose disk health called stalled. They stayed at two copies, beside a sound node with room.

**Cause.** The planner took any node that sent heartbeats, and gave a move up only if its target was silent, drained or cut off.

**Fix.** It goes by the node's `Fitness` too. A disk that has taken no write for 20 s is no target and no serving replica, and a move to it, or to one that has filled up, is given up. So such a node can be drained even from a seat that it never came to serve. A new index is placed on nodes whose disks work.

**Test.** `PlannerTest`, and `RolloutTest` for a new index.

**Cost.** A stall of 20 s throws away what a move had copied, and holds back the moves for balance of that node's shards.
