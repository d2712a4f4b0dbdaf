# A reindex beside takedowns while the link is down blocks every alias change

Case: `a-reindex-beside-takedowns-while-the-link-is-down-blocks-every-alias-change`. Found by a tester, a model.

**How it showed.** A reindex into an empty index got 503, and so did every alias change after it.

**Cause.** The takedowns that the copy got from its lineage counted as its own.

**Fix.** Only those [from before the join's view](../coverage.md) count, and only the requests on that index wait.

**Test.** `StandbyDrillsTest.anEmptyIndexIsJoinedBesideTakedownsWhileTheLinkIsDown`.

**Cost.** One more command in a join of a lineage that has a standby.
