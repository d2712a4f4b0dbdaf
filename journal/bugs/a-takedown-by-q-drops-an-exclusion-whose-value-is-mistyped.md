# A takedown by `q` drops an exclusion whose value is mistyped

**Found by** a tester, a model. Its case is `a-takedown-by-q-drops-an-exclusion-whose-value-is-mistyped`.

**How it showed.** `_takedown_by_query?q=smith -held:True` took the held document down, and an alias with that filter showed it.

**Cause.** A query string over all fields is lenient, also in a field that it names. `Fields` made "matches nothing" of the bad value, and jobs and aliases heard only of missing names.

**Fix.** `Fields` reports it to `DroppedClauses`, which refuses it in a job, a filter or a saved search. See [the design](../strict-reading.md).

**Test.** `DroppedClausesTest.onlyASearchGoesOnWithoutAClause`

**Cost.** Such jobs and filters get a 400, and so do the reads of a stored alias that has one.
