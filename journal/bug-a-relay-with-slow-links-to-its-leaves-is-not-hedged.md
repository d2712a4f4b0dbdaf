# A relay whose links to its leaves are slow is not hedged

**Found by** the developer who fixed [the slow relay](bug-a-slow-relay-is-never-hedged-and-answers-have-no-hits.md), a model, in simulation. With one relay 60 to
300 ms from all its leaves, and near the coordinator, up to 5% of the answers were partial. It has not been tried on real processes.

**Cause.** A coordinator judges a relay by its probes, which this one answers at once. By reading, the relay mostly finds its leaves silent and declines, but
their late replies keep some from being silent, and it then waits for those.

**Open.** The relay could decline the shards whose replicas all trail its probes. That is untried, and could flood the leaves when relays are jammed.

**Test.** `SlowReplicaTest.aRelayThatIsSlowOnlyTowardsItsLeavesCostsNoAnswer`, marked as a known bug.
