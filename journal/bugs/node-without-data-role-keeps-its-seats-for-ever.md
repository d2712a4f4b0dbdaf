# A node without the data role kept its seats for ever

Found by the tester of the operator's tools, a model.

**How it showed.** A node was restarted without `data` before it had caught up. Neither repair nor a
drain moved its replicas.

**Cause.** The planner repaired only nodes that were not alive, and drained only groups whose seats all
served. This node was alive, and its seats would never serve.

**Fix.** For the planner and for `override trust`, a node without the role runs no replicas, so its
seats are repaired like those of a drained node that is away.

**Cost.** Such a move no longer waits for both other replicas to serve.

**Test.** `PlannerTest.aNodeThatLostTheDataRoleBeforeItCaughtUpIsRepairedAtOnce`.
