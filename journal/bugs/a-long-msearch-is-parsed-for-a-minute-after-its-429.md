# A long `_msearch` was parsed for a minute after its 429

**Found by** a tester, a model. Its case is `a-long-msearch-is-parsed-for-a-minute-after-its-429`.

**How it showed.** Four requests of 17 KB, each with 256 searches through 199 filtered aliases, got 429 after their 1 s. The coordinator then spent 72 s of CPU on them, and refused searches of other indices for 39 s.

**Cause.** A body of over 16 KiB begins on a worker. `ParsingTurns` made searches take turns, and looked at their time, only on a socket's thread.

**Fix.** A worker too begins no further search of a request that has had it for 2 ms. The rest take turns with other requests, and end with their timeouts. Since they keep the body's tree meanwhile, as a waiting search does for its retries, `TreeBudget` now counts the tree of any body over 16 KiB until its answer.

**Cost.** Each later search of a long `_msearch` passes through the workers' queue.

**Test.** `SlowParsingTest.aLongRequestIsPreparedNoFurtherOnceItsTimeHasPassed`.
