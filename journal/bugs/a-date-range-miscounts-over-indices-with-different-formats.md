# A `date_range` miscounts over indices with different formats

**Found by** an outside tester, a model, who saw it once.

**How it showed.** A bucket's count did not fit its bounds. An index that lacked the field refused dates in the others' format.

**Cause.** Each index read the bounds in its own format, and the answer showed the reading of the first.

**Fix.** `SearchPlan` refuses a request whose dates two indices read differently, in aggregations and in `search_after`. An index that lacks the field reads them as the first that has it.

**Tests.** `PagesTest.aDateThatTwoIndicesReadDifferentlyIsRefused` and `aBucketsKeyCanBeSentBack`.
