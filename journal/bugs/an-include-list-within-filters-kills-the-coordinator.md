# An `include` list within `filters` killed the coordinator

**Found by** a tester, a model. The case is `an-include-list-within-filters-kills-the-coordinator`.

**How it showed.** A search of 870 KB, with 1,000 filters around a list of 60,000 values, got 429. The node went on parsing, and ran out of heap 20 s later.

**Cause.** A sub-aggregation is read anew for each filter and index, and each reading built and kept the list. Nothing counted that, or looked at the deadline.

**Fix.** `AggregationRoom` builds a list once for the whole search, charges all other options each time that they are read, and reports the work to the deadline. The options of `top_hits` are read once too. See [the design](../requests-that-multiply.md).

**Test.** `ExpandingRequestsTest.aListWithinFiltersIsBuiltOnce` and `aggregationsThatCanNeverFit`.

**Cost.** Lists of dates are not shared, since each index has its own format, so they count each time.
