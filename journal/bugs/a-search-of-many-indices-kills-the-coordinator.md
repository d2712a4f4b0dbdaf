# A search of many indices killed the coordinator

**Found by** a developer, a model, who tried what [an undone charge](a-plain-search-of-a-dozen-indices-now-gets-400-or-429.md) had left uncounted. It has no script.

**How it showed.** Each of these ended a coordinator of 512 MB with `OutOfMemoryError`:

- One search for 5 hits over 40 indices, each with five documents of 3 MB.
- One `_msearch` of 100 searches with `"fields":["f*"]`, over 100 indices of 900 fields. Without `fields` it was answered.

**Cause.** Every index's hits were kept until the last had answered. `fields` built a table and a parser for each search and index, and kept them until the response was written.

**Fix.** Far less is built, so plain pages are refused no more often.

- `JoinedSearches` merges each answer as it arrives. The text that is left counts, if it is over 64 KB, against an allowance as large as the responses' share. The joined hits have the limit of 100 MiB that one index's have.
- `HitFields` keeps only the request's own JSON. `FieldWriters` builds the tables while hits are written, for the indices that have any, and keeps about 5 MB of them.

**Cost.** The merges run on the coordinator's loop, as those of shards do. `fields` is resolved up to three times. Neither was timed.

**What failed.** At first the merged buckets counted too. On 512 MB, a tester, a model, then had 55 of 100 aggregations in one `_msearch` refused, over 4 indices with 80,000 values. So they do not count against that allowance. They [borrow from the heap's reserve](answers-that-are-built-uncharged-kill-the-coordinator.md#what-was-left-out), up to half of the heap.

**Test.** `LargeAnswersTest.theHitsOfManyIndicesAreNotAllHeldAtOnce` and `theFieldsOfManyIndicesAreCharged`.
