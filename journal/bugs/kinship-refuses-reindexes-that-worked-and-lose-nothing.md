# Kinship refuses reindexes that worked and lose nothing

**Found by** a tester, a model, who was trying to break [the record of copies](../record-of-copies.md).

A second tenant's move, and the second day of a pipeline, got 400.

**Cause.** Any source that had been filled or retired was refused.

**Fix.** `CopyRules.isOnlyFed` lets both go on, document by document. A stage that is created anew still meets a conflict for each id that the target has. An index that is rebuilt in place can get its alias afterwards, while the copy exists. An original that only shares an archive with the alias's other indices can be deleted, if the alias keeps its write index, or if that original never took its writes (`Alias.onlyRead`).

**Open** if that index took the writes of an alias which now has no write index, or one of them is itself a copy: that needs `catch_up=false`. Two wider rules were tried: for any two originals, and then only for one that is deleted or has served earlier. Under each, `RandomOperatorTest` saw the name's writes go to a relative that lacked some. The second was tried again, and seed 15 showed why: the index that is left takes the writes unasked, and the deleted one had a write that came after its archiving.

**Test.** `CopyHistoryTest.aPipelineRunsAgain`, the one after it, and `soIsOneOfAnAliasThatWasOnlyEverSearched`.
