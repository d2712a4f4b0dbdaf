# `may-stop` overlooks a dead link that health names

**Found by** the tester of repair and fitness, a model. Case: `may-stop-overlooks-a-dead-link-that-health-names`.

**How it showed.** The only coordinator is cut from one of three replicas, and health says so. Another replica still got leave, and once it had stopped every put and takedown got 503. Likewise the controllers' leader got leave while its two followers were cut from each other, and then nobody led.

**Cause.** Health judged by the nodes that a coordinator does not reach, but `StopRule` never saw those. And two followers exchange nothing but heartbeats, which nobody compared.

**Fix.** A controller adds the voters that it does not hear to the same list in its heartbeat, so health names that link too. The list is part of a node's status. Leave needs two replicas for each coordinator that would lose one, a controller that hears a majority of those that stay, and another coordinator that reaches a majority of every shard. Handing over the lead first was the other idea, but that makes a question change the cluster, and leaves one follower without a leader.

A link shows only once it has been silent for some seconds, and a coordinator's only once a write has tried it.

**Tests.** `RolloutTest.norIfACoordinatorWouldReachOnlyOneReplica`, and the two after it.
