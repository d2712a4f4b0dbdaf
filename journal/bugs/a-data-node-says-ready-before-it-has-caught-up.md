# A data node said that it was ready before it had caught up

**Found by** a model that ran a rollout led by the readiness probe. With the next node stopped, a takedown got 503.

**Cause.** Ready meant that the roles had started.

**Fix.** `CatchUpProbe` waits for the replicas that the node started with. Later ones don't count, or each move and each new index would take a node from the load balancer.

A coordinator leaves out shards that no node serves. Waiting for those too would let one shard that needs an override take all three coordinators of a small cluster away, against promise 4. A separate probe for rollouts was weighed and dropped: the default would have stayed the unsafe one.

**Tests.** `CatchUpProbeTest`, and `HealthTest.aNodeIsNotReadyUntilItsReplicasHaveCaughtUp`. It costs nothing once the node has caught up.
