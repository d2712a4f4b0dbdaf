# A `terms` filter around `filters` killed the coordinator

**Found by** a tester, a model. The case is `a-terms-filter-around-filters-kills-the-coordinator`.

**How it showed.** A filter of 40,000 terms around 1,000 filters ended each node that got it.

**Cause.** Each facet is sent with its own copy of the filters around it, here 480 MB. The room for large queries lets in anything while it is not full.

**Fix.** Each facet is weighed as it is made, with its filters and its own values, and a search whose aggregations pass 32 MiB gets a 400. `SearchWeight` now counts the length of values, and facets. See [the design](../requests-that-multiply.md).

**Test.** `ExpandingRequestsTest.aggregationsThatCanNeverFit`.

**Cost.** A filter of over about 500 terms around 1,000 filters was answered slowly, and is now refused. The same filter in the `query` works.
