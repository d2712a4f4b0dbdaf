# Two slow nodes of three cost the first searches

**Found by** the developer who fixed [the slow rack](a-slow-rack-is-not-hedged-and-answers-have-no-hits.md), a model, in simulation. That fix brought it in.
When two nodes of a cluster of three turned slow together, a search that reached both had no hits. Later searches found the third node.

**Cause.** A search with no answer is repeated only once there, so that a costly query is never tripled, and that one scout went to either fellow.

**Fix.** A scout goes only to a replica that has finished a search which was asked for later than the slow attempt. If none has, the fellows get a *trial*:
a probe that has them search for nothing. The first to finish gets the scout.

**Cost.** On an idle cluster a scout leaves a round trip later. `ShardRequest` has an added component. A leaf of an earlier release skips it, and its answer to the probe passes for a trial.

**What that left.** Two nodes that are slow at a real search and quick at one for nothing pass the trial, so a slow shard was not always hedged to its sound replica.
We thought that this cost only a first search. In simulation, at a search every 600 ms or so, it cost 14 of the first 30, and some were still partial after 200.
Now a scout that is itself overdue, on a node that is not computing on it, is followed to the third replica once that has passed a trial.
So a query is tripled only where two nodes sit on it and the third has shown itself free. `RoutingTest.soAreTwoSuchNodes` shows it. It was not tried on real nodes.

**Test.** `RoutingTest.theOneSoundReplicaIsFoundByTheFirstQuery`, unchanged.

`LateShardTest.theBackupWaitsForTheFirstShardsIfNoneHasAnsweredByHalfTime` was wrong, and was replaced. It made every node quick at 100 ms, the late copyset too, and expected that copyset to be missing.
Trials now find the recovered nodes, so the answer was complete. The late copyset now stays late, and the others recover at 130 ms, so that still nothing has answered by half time.
