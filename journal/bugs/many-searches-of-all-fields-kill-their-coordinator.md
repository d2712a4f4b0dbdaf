# Many small searches of all fields killed their coordinator

Case: `many-searches-of-all-fields-kill-their-coordinator`. Found by the tester of the fixes to searches, a model.

**How it showed.** The mapping had 990 fields. 120 clients each sent an `_msearch` of 12 KB, with 256 searches
for one word in all fields, and a `timeout` of 30 s. The node that got them ran out of its heap of 1,280 MB.

**Cause.** A coordinator counted the bodies of searches, and their number, but not the queries that they become.
A search with a long timeout takes little of a place, so up to 20,000 queries of 900 clauses each could wait.

**Fix.** `SearchWeight` estimates the heap of a parsed search. Those of over 8 KiB share a sixteenth of the heap
until their request is answered, and any more get 429.

**What failed.** The first fix passed at 1,280 MB, where the unfixed code died in one run of two, but not at 640 MB.
Nor did it help enough to keep the room until a whole `_msearch` had ended. Each refused search still held its query
while its loop parsed other requests. A refusal is now a result at once, and the case passed at 640 MB, in one run.
Only the case shows these two further steps.

**Cost.** One walk of each query. An `_msearch` of hundreds of queries of hundreds of clauses may get 429 for some
of them on a small heap. The sixteenth comes on top of the other shares of the heap.

**What did not show.** 120 searches for a word of 16,000 characters in 900 fields killed nothing, since the wire shares strings.

**Test.** `SearchApiTest.largeQueriesShareARoomUntilTheyAreAnswered`.
