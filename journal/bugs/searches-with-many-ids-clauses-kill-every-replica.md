# Many `ids` clauses filled the heap of every replica

Case: `searches-with-many-ids-clauses-kill-every-replica`. Found by the answers tester, a model.

**How it showed.** An `_msearch` of 50 searches, each with 1,000 boosted ids, ended all three nodes of a
collection of 600,000 documents.

**Cause.** Each `ids` clause made a bitmap of the whole segment, even for one id, and nothing counted it. So
did each `terms` clause of over eight values.

**Fix.** An `ids` clause keeps a sorted list of its documents, so such a search is cheap and is served. The
bitmaps of `terms`, patterns and ranges of terms are charged to the account, and finding ids polls it.

**Cost.** A candidate is looked up in a list of ids by bisection, where it was one bit. Not timed.

**Test.** `QueryPlanTest.anIdsClauseTakesNoRoomForOtherDocumentsAndASetOfTermsIsCharged`, and
`SearchLimitsTableTest`.

**Not shown.** The script passed in both runs on the unfixed build that were made for this fix, on four cores. So
its pass on the fixed build proves little, and the test of the plan is what holds the fix.
