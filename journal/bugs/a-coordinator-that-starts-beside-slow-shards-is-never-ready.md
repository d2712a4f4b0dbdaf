# A coordinator that started beside slow shards was never ready

**Found by** a tester of fixes, a model, as a lead. The fixer of the deadline, a model, showed it in a test, and not on real processes.

**How it showed.** While shard searches take 3 s, a running coordinator stays ready. One that started then gave 503 for `GET /` for as long as that lasted, so a rolling restart emptied the load balancer.

**Cause.** Its first roll call of the shards allowed 2 s, and the check of a running coordinator 4 s.

**Fix.** Both allow 4 s. Slower shards count as gone for every coordinator alike, as `HealthTest` demands.

**Cost.** While a shard is down, a starting coordinator may be ready up to 2 s later.

**Test.** `ReadinessProbeTest.shardsThatAreQuickEnoughToKeepItReadyLetItBecomeReady`.
