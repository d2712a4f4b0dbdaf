# A move to a node that reaches no peer never ended

Case: `one-cut-link-stops-every-erased-receipt-while-health-is-green --new-node`. Found by the operator's tester, a model.

**How it showed.** A new data node reached the controllers but no other data node. The receipts of the shards that moved to it did not say `erased`, and health was green, with a warning that replicas were moving.
A repair that had chosen such a node waited beside a spare that worked.

**Cause.** `Planner.cancelIfHopeless` cancelled a move only if its target was silent to the controllers, and only serving replicas reported silent peers.

**Fix.** A move's target probes a source that has left it waiting, with the `LinkProbes` that coordinators use, and reports it as a silent peer, so health is yellow and names the link.
Once every member that it could copy from has been named for 20 s, the planner cancels the move and passes that node over for those shards.

The probes outlast the move. Otherwise the report would end with the cancellation, health would be green again, and the planner, which keeps nothing between rounds, would choose the same node.
The first answer ends them, and the node gets its share. A probe is small and takes the control connection, so that a slow copy does not pass for a cut.

**Cost.** A cut of over about 25 s throws away what the move had copied. A cut-off node learns of each peer by trying it, so on a wide cluster it holds up one group after another for that long.

**Tests.** `ErasureRulesTest.aMoveToANodeThatReachesNoPeerIsGivenUpAndReported`, which now asks for both, and `PlannerTest.aRepairTurnsFromANodeThatReachesNoPeerToOneThatDoes`. The simulation's nodes now report their silent peers.
