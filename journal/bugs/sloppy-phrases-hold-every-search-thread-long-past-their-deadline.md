# Phrases with slop held every search thread long past their deadline

Case: `sloppy-phrases-hold-every-search-thread-long-past-their-deadline`. Found by the answers tester, a
model.

**How it showed.** For 36 s after one `_msearch` had been answered, most one-word searches were partial or
refused.

**Cause.** The deadline was looked at only between steps, and a step of a phrase is at least 512 documents.
The highlighter was cubic in the length of such a phrase.

**Fix.** Phrases, postings, ranges, sorts, buckets and snippets poll the search's account. The exception is
not the one that makes a pattern start again. Polling alone would have left the same flood with a long
`timeout`, so a search whose step overruns its first turn by 50 ms starts again in the backlog, which has only
some of the threads.

**Cost.** Such a search does the work of its first turn twice. In the backlog, its long steps still hold up
other costly searches.

**Test.** `SearchLimitsTest.longStepsLeaveThreadsForOtherSearchesAndStopOnceAbandoned`, and
`SearchLimitsTableTest`.

**Since then.** Such searches have [threads of their own](a-long-step-holds-up-other-costly-searches.md).
