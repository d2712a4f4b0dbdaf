# Slow searches take every coordinator out of the load balancer

Case: `slow-searches-take-every-coordinator-out-of-the-load-balancer`. Found by the tester of the service fixes, a model.

**How it showed.** With every shard search 900 ms late, `GET /` gave 503 on all three coordinators, in 12 of 12 checks. Puts, deletes and searches with `timeout=5s` succeeded, and health was green. A load balancer would have had no coordinator for a takedown. At 300 ms, or on f9b1651, every check gave 200.

**Cause.** The fix of `coordinator-says-ready-after-a-restart-while-no-shard-answers` made readiness rest on searches alone. `SearchContact` gives its own search 600 ms at most, and shards that are slow are slow for every coordinator at once.

**Fix.** When its quick searches fail, the coordinator reads by id. If that works it starts a search of 4 s in the background, and stays ready until such a search or a read has failed. After that only an answered search makes it ready again.

**What was weighed.** A longer search alone would outlast a load balancer's check, and one in the background alone would make the answer flap. A read alone would pass while data nodes warm up and take no searches, which is what the earlier fix ended.
Shards that take over 4 s for a search that matches nothing still count as gone, as `HealthTest.aCoordinatorThatReachesTheControllersButNoShardIsNotReady` demands.

**Cost.** A coordinator that can read but not search fails its check 4 s later than it did.

**Tests.** `ClusterWideFaultHealthTest.aCoordinatorThatServesWritesAndPatientSearchesStaysReady` and `ReadinessProbeTest.slowSearchesLeaveItReadyUnlessTheyNeverEndOrReadsFailToo`.
