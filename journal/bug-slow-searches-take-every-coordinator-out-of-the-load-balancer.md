# Slow searches take every coordinator out of the load balancer

Case: `slow-searches-take-every-coordinator-out-of-the-load-balancer`. Found by the tester of the service fixes, a model. It is open.

**How it showed.** With every shard search 900 ms late, `GET /` gave 503 on all three coordinators, in 12 of 12 checks. Puts, deletes and searches with `timeout=5s` succeeded, and health was green. A load balancer would have had no coordinator for a takedown. At 300 ms, or on f9b1651, every check gave 200.

**Cause.** The fix of `coordinator-says-ready-after-a-restart-while-no-shard-answers` made readiness rest on searches alone. `SearchContact` gives its own search 600 ms at most, and shards that are slow are slow for every coordinator at once.

**Fix.** None was tried. A longer search would outlast a load balancer's check, and one in the background would make the answer flap. Counting a read by id would let a coordinator pass while all its searches of the default timeout are empty, which is what that fix ended. The old bug needed only a restart, so the fix stays.

**Test.** `ClusterWideFaultHealthTest.aCoordinatorThatServesWritesAndPatientSearchesStaysReady`, marked as a known bug.
