# Health is green while all replicas lag and no write succeeds

Case: `health-is-green-while-all-replicas-lag-and-no-write-succeeds`. The fixer of health, a model, foresaw it, and the tester of the service fixes, a model, showed it. It is open.

**How it showed.** With the fault `lag` on all three replicas, and a coordinator that holds none, all 23 puts got 500 and health was green in 10 of 10 checks. With two lagging it was never green.

**Cause.** Health learns of lag from replicas that cannot fetch a write from a peer. Here none has a write to fetch. Only the coordinator knows, and it does not report failed writes.

**Fix.** None was tried. A coordinator would have to name, in its heartbeat, the replicas that leave its writes unanswered.

**Test.** `ClusterWideFaultHealthTest.healthIsNotGreenWhileNoReplicaGetsAWrite`, marked as a known bug.
