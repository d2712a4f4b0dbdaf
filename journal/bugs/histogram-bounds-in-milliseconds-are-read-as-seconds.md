# Numeric bounds of buckets are read in the field's format

**Open. Found by** an outside tester, a model. Its case is `histogram-bounds-in-milliseconds-are-read-as-seconds`. No fix has been tried.

**How it shows.** On an `epoch_second` field, a histogram's own keys, sent back as `hard_bounds` or as the ends of a `range`, select no document.

**Cause, as read.** `DateHistogram` and `RangeAggregation` pass a number to `DateMath.parse` as text. In these two places a number should always be milliseconds.

**Test.** `OpenBugsTest.numericBoundsOfBucketsAreMilliseconds`, which is expected to fail.
