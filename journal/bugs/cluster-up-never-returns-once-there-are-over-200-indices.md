# `cluster up` never returns once there are over 200 indices

**Found by** an outside tester, a model (case `cluster-up-never-returns-once-there-are-over-200-indices`). It was still waiting 45 s after health had turned green.

**Cause.** Its last probe searched every index at once, and a search may name 200.

**Fix.** It lists the indices, and searches 16 at a time.

**Test.** `ReadinessTest`.
