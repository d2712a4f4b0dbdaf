# A relay whose links to its leaves were slow was not hedged

**Found by** the developer who fixed [the slow relay](a-slow-relay-is-never-hedged-and-answers-have-no-hits.md), a model, in simulation. With one relay 60 to
300 ms from all its leaves, and near the coordinator, up to 5% of the answers were partial. It has not been tried on real processes.

**Cause.** A coordinator judged a relay by its probes, which this one answers at once. The relay mostly finds its leaves silent and declines, but
their late replies keep some from being silent, and it then waits for those.

**Fix.** A relay's replies say how many copysets have no replica that keeps up with its probes. Its work is hedged, and charged to its account, if a fellow reports fewer.
Relays that are all jammed have no such fellow, so the leaves are not flooded.

**Cost.** `ShardReply` has an added component, which takes no bytes while all is well.

**Test.** `SlowReplicaTest.aRelayThatIsSlowOnlyTowardsItsLeavesCostsNoAnswer`, unchanged.
