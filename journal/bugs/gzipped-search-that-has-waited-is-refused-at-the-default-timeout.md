# A gzipped search that had waited was refused at the default timeout

**Found by** the tester of the HTTP fixes, a model. No release has it. A gzipped search with `"timeout": "20s"` in its body met a pause of 0.6 s, and got 429 in 7 tries of 10: "the timeout passed before the request could be read". So did searches that were pipelined behind writes, with no fault. Without gzip all were answered.

**Cause.** Until such a body has been inflated, the default timeout stands in for its own. That was counted from the request's arrival, so after any wait the timer was already due, and raced the inflater.

**Fix.** The wait for an inflater is counted from when it begins. Once the body's timeout is known, it counts from the arrival as before.

**Cost.** If the inflaters are all busy, a gzipped search that names no timeout can be refused later, by as long as it had waited before.

**Test.** `LanesTest.aGzippedSearchThatHasWaitedPastTheDefaultStillGetsTheTimeItAsksFor`.
