# An `_msearch` of date lists within filters kills the coordinator

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** One `_msearch` of 270 KB, with 40 searches and a long `timeout`, runs a coordinator of 1,280 MB out of heap. Each has 31 by 31 filters around a `terms` of a date, with 1,300 included values.

**Cause.** `AggregationRoom` reads a date list anew for each filter, and counts a quarter of its size. That is a limit for one search, and is never taken from a shared room. The test shows the missing charge.

**Test.** `SearchParserTest.aSearchWeighsAsMuchAsTheDateListsThatItsFiltersHold` is expected to fail. No fix has been tried yet.
