# Health is green while all replicas lag and no write succeeds

Case: `health-is-green-while-all-replicas-lag-and-no-write-succeeds`. The fixer of health, a model, foresaw it, and the tester of the service fixes, a model, showed it.

**How it showed.** With the fault `lag` on all three replicas, and a coordinator that holds none, all 23 puts got 500 and health was green in 10 of 10 checks. With two lagging it was never green.

**Cause.** Health learns of lag from replicas that cannot fetch a write from a peer. Here none has a write to fetch. Only the coordinator knows, and it does not report failed writes.

**Fix.** A replica that leaves a coordinator's request unanswered gets a probe from it, on the connection that writes take, until it answers or its view ends (`LinkProbes`). After 5 s the coordinator names it in its heartbeat. One such replica is yellow, and two of one shard are red.

**What failed.** The probe was first an empty `Store`, which `WriteRulesTest.noStoreIsSentAfterTheAnswer` rightly cannot tell from a late write. It is now a `Raise` of no keys. Letting the report expire instead would have made health green between two failed writes.

**What it does not see.** A link that no request has tried since it failed.

**Cost.** One small message a second to a replica that is away, and an added component in the heartbeat.

**Tests.** `ClusterWideFaultHealthTest.healthIsNotGreenWhileNoReplicaGetsAWrite`, `FitnessTest.writesThatMissOneReplicaAreYellowAndThoseThatMissTwoAreRed` and `SlowLinkTest.aCoordinatorNamesTheReplicasThatItsWritesMissUntilTheyAreBack`.
