# A long step held up other costly searches

Found by a model while it fixed `sloppy-phrases-hold-every-search-thread-long-past-their-deadline`, by reading
and then by a test of the engine. It was not shown on real processes.

**How it showed.** A phrase with slop that repeats a frequent word, sent with a long `timeout`, kept one of the
backlog's threads until its step ended. A node of under eight cores has only one. Ordinary searches were served,
but costly ones, such as a pasted paragraph of over 63 terms, waited and could be partial.

**Cause.** A step cannot pause, and the shortest is a window of 512 documents.

**Fix.** A search whose steps have overrun two turns leaves the backlog for `LongSteps`, which has threads of its own.
Two other ways were dropped. Refusing a second long step would make the parts of one split search refuse each other.
Running other searches from inside the long step's poll would share that thread's buffers between two searches.

The test then failed once on a loaded machine. An overrun was measured by the wall clock, so an ordinary search that only waited for a
core could be sent behind the long steps. That is the likely cause, and `CpuBudgetTest` shows the mistake. It is now measured in processor time.

**Cost.** Such a search starts three times. It is not restarted once it has used a third of its time, so one that needs over two thirds can end partial. While both kinds
run, costly searches can use twice their share of the cores. Searches with long steps still wait for each other.

**Test.** `SearchLimitsTest.longStepsLeaveTurnsForCostlySearchesOfAnotherKind`, which was marked as a known bug.
