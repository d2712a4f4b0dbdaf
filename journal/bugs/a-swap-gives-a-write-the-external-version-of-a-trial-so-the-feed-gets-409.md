# A swap gives a write the external version of a trial, so the feed gets 409

**Found by** a tester, a model. Case: `a-swap-gives-a-write-the-external-version-of-a-trial-so-the-feed-gets-409`.

**How it showed.** A write with no version inherited the 10 of a trial in the copy, and the feed's real version 10 got 409.

**Cause.** A higher number in the target did not count against a client's write with none.

**Fix.** It does, in a swap and in a reindex, unless the target's write may only have inherited it from a reindex with `version_type`.

**Test.** `WrittenInBothTest.aWriteWithNoVersionGetsNoneFromATrialBeforeTheReindex`, and the one after it.

**Cost.** The id must be written with a version as high, or the copy made anew.
