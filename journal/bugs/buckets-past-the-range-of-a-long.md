# Buckets past the range of a long had wrong keys and counts

**Fixed. Found by** a tester, a model, on a real cluster.

**Cause.** A cast of a double to a long stops at the ends of its range.

- A `histogram` names a bucket by its count of intervals from 0. All values that were 2^63 or more intervals away shared one bucket, whose key was near none of them. That search now gets a 400.
- A `range` from 1e30 counted the documents that have the greatest long. It now counts none.

**Tests.** `SearchApiTest.theGreatestLongIsInNoRangeThatStartsPastIt`, and a line of `refused-searches.csv`.
