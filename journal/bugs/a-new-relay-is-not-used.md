# A new relay was not used until a shard changed

**Found by** a reviewer, a model, by reading, and shown in simulation by the fixer of hedging, a model.

**Cause.** A coordinator took up a shard map only if its revision had changed. That counts changes of the groups, and a relay that joins or leaves changes only the members.

**Fix.** Every new map is compared with the one in use.

**Test.** `RoutingTest.aRelayIsUsedOnceItHasJoinedThoughNoShardHasMoved`.
