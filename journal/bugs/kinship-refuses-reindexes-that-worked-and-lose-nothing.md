# Kinship refuses reindexes that worked and lose nothing

**Found by** a tester, a model, who was trying to break [the record of copies](../record-of-copies.md).

A second tenant's move, and the second day of a pipeline, got 400.

**Cause.** Any source that had been filled or retired was refused.

**Fix.** `CopyRules.isOnlyFed` lets both go on, document by document. A stage that is created anew still meets a conflict for each id that the target has. An index that is rebuilt in place can get its alias afterwards, while the copy exists. Deleting one of two indices that share an alias and an archive still needs `catch_up=false`.

**Test.** `CopyHistoryTest.aPipelineRunsAgain`, and the one after it.
