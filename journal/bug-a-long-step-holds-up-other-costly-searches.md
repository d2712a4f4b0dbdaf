# A long step holds up other costly searches (open)

Found by a model while it fixed `sloppy-phrases-hold-every-search-thread-long-past-their-deadline`, by reading
and then by a test of the engine. It was not shown on real processes.

**How it shows.** A phrase with slop that repeats a frequent word, sent with a long `timeout`, keeps one of the
backlog's threads until its step ends. A node of under eight cores has only one. Ordinary searches are served,
but costly ones, such as a pasted paragraph of over 63 terms, wait and may be partial.

**Cause.** A step cannot pause, and the shortest is a window of 512 documents.

**What was tried.** Such a search now leaves the other threads alone, and stops at its deadline. Refusing a
second long step was considered and not written: the parts of one split search would refuse each other. A real
fix lets a phrase pause between two documents, or within one.

**Test.** `SearchLimitsTest.longStepsLeaveTurnsForCostlySearchesOfAnotherKind`, marked as a known bug.
