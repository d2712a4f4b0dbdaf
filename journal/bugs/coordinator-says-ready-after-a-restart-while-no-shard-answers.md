# A coordinator said that it was ready while no shard answered

Case: `coordinator-says-ready-after-a-restart-while-no-shard-answers`. Found by the service tester, a model. It also covers the older note that a coordinator which reaches the controllers but no data node passes `GET /`.

**How it showed.** After a restart of the whole cluster, `GET /` gave 200 for 13 s while about 100 answers covered no shard.

**Cause.** The rehearsal gave up after 5 s whatever it had seen. From then on the check asked the controllers, and their answer was enough.

**Fix.** Before it rehearses, `ReadinessProbe` waits until a search covers every shard. If some stay missing it goes on 20 s after the last one came, and if none answers it waits for good. Afterwards `SearchContact` passes the check only if some search has covered a shard in the last 2 s. If no client's has, it sends a search for nothing, twice if need be.

**What was weighed.** Demanding every shard would let one lost shard take every coordinator out of the load balancer. A read by id, which the check used to fall back on, succeeds while data nodes are still warming up, and fails with two replicas down though searches are complete. A probe alone would be shed in overload on all coordinators at once, so clients' answers count too.

**Not changed.** The same note says that a stopping coordinator does not fail its check first. It fails it at the instant that it begins to refuse requests, with a 503 that is safe to send elsewhere, as the manual says. To serve on for a while after SIGTERM would be a new behaviour, with a period that depends on the load balancer.

**Cost.** One read of the clock for each search. A check of an idle coordinator costs a search that matches nothing, at most every 2 s while shards answer, and the search meters count it. A coordinator that starts while some shard is down is ready 20 s later than before. After a stop of the whole cluster, a node with both roles is not ready until a second replica of some shard runs.

**Test.** `ReadinessProbeTest`, and `HealthTest.aCoordinatorThatReachesTheControllersButNoShardIsNotReady`.
