# A move to a node that reaches no peer never ends

Open. Case: `one-cut-link-stops-every-erased-receipt-while-health-is-green --new-node`. Found by the operator's tester, a model.

**How it showed.** A new data node reached the controllers but no other data node. The receipts of the shards that moved to it did not say `erased`, and health was green, with a warning that replicas were moving.

**Cause,** from the tester's reading. `Planner.cancelIfHopeless` cancels a move only if its target is silent to the controllers, and `MovingIn` reports no silent peer.

**No fix has been tried.**

**Test.** `ErasureRulesTest.aMoveToANodeThatReachesNoPeerIsGivenUpOrReported`, marked `@KnownBug`.
