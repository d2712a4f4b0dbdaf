# Pinned memory exceeds a small budget

**Partly open. Found by** [the check of the promises](../promises-checked.md), by a model: 47 MB were pinned under a budget of 26 MB.

**Cause, as read.** The run was not repeated. Two floors ignored the budget, and both counted on the JVM's margin. The scratch for a segment's pairs could always take 32 MB, and puts go on until segments pin 48 MB.

**Fix.** Scratch must now fit the budget. A node with no room for it leaves out the pairs, which slows some phrases.

**Still open.** The second floor shows under a budget of less than 48 MB. A container that just holds the heap and the JVM has a budget near 0, so without the floor it would refuse every put that it takes today. Raising such a budget to match would let cached blocks fill the margin too. Neither was built.

**Tests.** `BlockPoolTest.scratchFitsEvenASmallBudget`, and `PoolStatusTest.howeverSmallThatIs`, which is expected to fail.
