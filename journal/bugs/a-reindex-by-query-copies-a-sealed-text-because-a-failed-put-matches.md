# A reindex by query copies a sealed text, because a put that got 500 matches

**Found by** a tester, a model. Case: `a-reindex-by-query-copies-a-sealed-text-because-a-failed-put-matches`.

**How it showed.** A reindex of the public documents copied sealed ones, whose public replacements had reached one replica alone.

**Cause.** The search found the id at that replica, and the job took the majority's version to match. Jobs by query did the same.

**Fix.** The search gives each hit's `_seq_no`. If the majority still has another version, the job looks again, and fails after 20 s without progress.

**Test.** `UnsettledMatchesTest`.

**Cost.** Each batch's search fetches its hits' revisions.
