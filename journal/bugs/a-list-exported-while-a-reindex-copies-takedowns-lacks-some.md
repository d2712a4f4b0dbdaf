# A list exported while a reindex copies takedowns lacks some

Case: `a-list-exported-while-a-reindex-copies-takedowns-lacks-some`. Found by a tester, a model.

**How it showed.** A signed list had 0 of 100,010 receipts.

**Cause.** It named the joined lineage, and read one member.

**Fix.** [A list waits for the settlement](../coverage.md), and ends if the lineage grows between its pages.

**Test.** `RestoreSafetyTest.aWalkOfTheListEndsIfItsLineageIsJoined` and `SiteLossTest`.

**Cost.** No signed list while a member's shards keep the lineage unsettled.
