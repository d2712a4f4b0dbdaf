# Pinned memory exceeded a small budget

**Found by** [the check of the promises](../promises-checked.md), by a model: 47 MB were pinned under a budget of 26 MB.

**Cause, as read.** The run was not repeated. Two floors ignored the budget, and both counted on the JVM's margin. The scratch for a segment's pairs could always take 32 MB, and puts went on until segments pinned 48 MB.

**Fix.** Scratch must now fit the budget. A node with no room for it leaves out the pairs, which slows some phrases.

The second floor is gone too: puts stop at two thirds of any budget. A container that just holds the heap and the JVM had a budget near 0, and would then have refused every put. So the budget is at least half of the memory that is measured to be free, up to 72 MB. The floor took that margin whether or not it was there.

**Not chosen.** Refusing to start with a small budget would stop nodes that run today. A fixed least budget would let cached blocks fill a margin that is not there.

**Tests.** `BlockPoolTest.scratchFitsEvenASmallBudget`, `PoolStatusTest` and `MemoryPlanTest`. It was not run in a real container.
