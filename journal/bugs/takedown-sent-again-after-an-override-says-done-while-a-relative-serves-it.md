# A takedown sent again after an override said done while a relative served it

**Found by** a tester, a model. The case is `takedown-sent-again-after-an-override-says-done-while-a-relative-serves-it`.

**How it showed.** `override trust` lost a takedown in one index of two. The `takedown` command and `_takedown_by_query`, sent again to the other, both succeeded. The first index went on serving the document.

**Cause.** `FinishedTakedowns` remembered that the whole lineage had it, and no override changed that. It also took any receipt that said `erased` as proof.

**Fix.** What it knows holds for one epoch of the lineage. After an override, answers spread a takedown before they show it, until a sweep has sent all of them again, erased or not. So the cluster mends the loss by itself. A coordinator begins once it has heard of the override.

**Cost.** In a lineage of several indices that has ever had an override, each coordinator sends every takedown once after each start. A move of an alias waits for that.

**Test.** `HalfDoneTakedownTest.oneThatAnOverrideHasLostInOneMemberIsFinishedAgain`. Its first draft passed without the fix: the stale replica had been moved away, so the override did nothing.
