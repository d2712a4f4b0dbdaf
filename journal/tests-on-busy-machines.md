# Two fault tests no longer depend on the machine's speed

**`FaultsTest`** asked six processes for complete answers in 250 ms, which a starved machine cannot give. A long `timeout` alone would have passed a coordinator that waits a second for a stopped node.
So each answer must now be complete, and take at most the shards' 225 ms plus the time for which Linux kept the nodes from a processor (`Starvation`). On an idle machine that adds next to nothing.
The simulation's `StoppedNodeTest` has the same steps under the real deadline, with no allowance. Searches that must be partial wait 10 s and not 2 s, which also gives a stale replica longer to answer wrongly.

**`LeadershipTest`** chose the leader and then struck it. One late heartbeat in between makes another the leader, and the test then fails or proves nothing. `LiveCluster.pinLeader` drops the others' requests for votes until the fault is in place.
A successor must now be of a later term, begun before the commit. The test of undecided marks sets its scene again if the leader stepped down before it sent the entry, and judges once.
Each link's losses have a seed. Ratis's own timeouts are still random, and the threads still decide which message meets a loss.
