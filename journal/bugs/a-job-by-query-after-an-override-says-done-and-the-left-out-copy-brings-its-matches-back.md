# After an override a job by query says done, and the left-out copy brings its matches back

**Found by** a tester of overrides, a model. Its case is `a-job-by-query-after-an-override-says-done-and-the-left-out-copy-brings-its-matches-back`.

After `override trust`, a takedown by query and a delete by query both got 200. The left-out replica was then merged in, and the index served matches that were older than the jobs.

**Cause.** Each conditional write asked about left-out copies, but nothing asked on behalf of the matches that no search could see.

**Fix.** A job by query does what it can, and then fails if a copy of its index is left out (`LeftOutMatches`). It also fails if one was merged in or an override was made during its walk, since a match may have come back behind it. A refusal at the start, as during a restore, would have left sealed documents up that the job can find. An update by query fails too, or it would pass over documents that lack a new field. A job that has reached its `max_docs` claims nothing about the rest, and succeeds.

**Cost.** No such job succeeds until each left-out node is back or given up.

**After `accept-loss`** the cluster did not know of the copy on a node that a lost move had seated, until that node started. The [adopted catalog](../kept-catalog.md) now leaves every holder out at once (`KeptCatalogTest.aNodeThatAShardHadMovedToIsLeftOutUntilItStarts`).

**Test.** `OverridesTest.noJobByQueryAndNoExportSucceedsWhileACopyIsLeftOut`, which got 200 before. No test times a merge to fall within a walk.
