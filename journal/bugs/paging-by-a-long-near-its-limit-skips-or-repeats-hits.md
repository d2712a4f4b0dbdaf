# Paging by a long near its limit skipped or repeated hits

Case: `paging-by-a-long-near-its-limit-skips-or-repeats-hits`. Found by the answers tester, a model.

**How it showed.** Paging through values of 2^63-2 and 2^63-1 ended early when ascending, and never ended when
descending.

**Cause.** A value of `search_after` was rounded through a double, and the last long also stood for a missing
value.

**Fix.** Only a number out of range is rounded. A real value that equals the one for a missing value is shown
as a string that ends in `.0`. A plain string would not do, since some clients send every sort value back as
one.

**Cost.** That one value is a string in `sort`.

**Test.** `SearchApiTest.pagesThroughLongsAtTheirLimitsAndMissingOnes`.
