# Filtering a document of millions of keys filled the heap

Case: `searches-that-hit-a-document-of-many-keys-exhaust-a-replicas-heap`. Found by the stress tester, a
model.

**How it showed.** Twelve searches at once with a `_source` filter, on a document of 3.6 million keys, ended a
node in some runs.

**Cause.** Every parser looked for repeated keys, also in sources that had been validated. That takes a set of
all of an object's keys, in each search thread.

**Fix.** The filter and the highlighter read with `Json.VALIDATED`, which does not. The source and its
filtered copy are charged, the filter polls, and it no longer decodes a string to find its end.

**Cost.** Searches of such documents that overlap are partial sooner, since their heap is now counted.

**Test.** `SourceFilterTest.aStoredSourceIsNotCheckedForRepeatedKeysAgain`, and `SearchLimitsTableTest`.

**Not shown.** The script passed in the one run on the unfixed build that was made for this fix, where the
slowest unrelated search took 1.8 s.
