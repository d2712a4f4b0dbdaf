# One search sorted by long keywords filled the heap of every replica

Case: `one-search-sorted-by-long-keywords-kills-every-replica`. Found by the stress tester, a model.

**How it showed.** 4,000 hits, sorted by eight keys of 30,000 bytes, ended all three nodes.

**Cause.** A hit counted as 150 bytes on a data node and 120 in a response, whatever its sort values were.

**Fix.** The collector charges the values that it keeps, and gives back those that it drops. Sort values count
as a hit's text everywhere: towards the 100 MiB, in the allowances for findings, and in the estimate of a
response.

**Cost.** The kept values are summed each time the hits are settled. Not timed.

**Test.** `SearchLimitsTableTest`, the two cases of sort keys.
