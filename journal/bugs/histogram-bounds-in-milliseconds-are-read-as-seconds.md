# Numeric bounds of buckets are read in the field's format

**Found by** an outside tester, a model. Its case is `histogram-bounds-in-milliseconds-are-read-as-seconds`.

**How it shows.** On an `epoch_second` field, a histogram's own keys, sent back as `hard_bounds` or as the ends of a `range`, select no document.

**Cause.** `DateHistogram` and `RangeAggregation` pass a number to `DateMath.parse` as text. In these two places a number should always be milliseconds.

**Fix.** `KeyFormat` takes a JSON number as milliseconds, except in `date_range`.

**Test.** `PagesTest.aBucketsKeyCanBeSentBack`.
