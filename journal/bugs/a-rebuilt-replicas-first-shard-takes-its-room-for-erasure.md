# A rebuilt replica's first shard took its room for erasure

Case: `a-rebuilt-replicas-first-shard-takes-its-room-for-erasure`, by the tester of the fixes to recoveries, a model.

**How it showed.** An empty disk of 18 MB took a shard of 11 MB in one stream, and then could not rewrite its segment of 8 MB.
The text of takedowns stayed. Health was yellow. With a larger heap the segments, and so the disks that it hits, are larger.

**Cause.** `FileCopy` asked for room only for the bytes still to come. The store's room for erasure knows neither an import's buffer nor its segments until it has finished.

**Fix.** An export says beforehand what erasing its largest segment will take, and the receiver asks for that room too. An earlier try, 1fb3a48, had the import say so as it went.
That failed `ErasureRulesTest.aReportFromBeforeTheCopyWasReplacedCountsForNothing`, and was undone.

**Test.** `RoomForCopiesTest.filesAreNotCopiedIfTheyFitButTheirErasureWouldNot`, which failed first.
