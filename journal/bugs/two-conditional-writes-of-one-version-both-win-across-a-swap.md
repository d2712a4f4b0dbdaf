# Two conditional writes of one version both win across a swap

**Found by** a tester, a model. Case: `two-conditional-writes-of-one-version-both-win-across-a-swap`.

**How it showed.** Two increments of one counter, or two `create`s of one id, were both acknowledged, one in each index.

**Cause.** `Vouching` took a rival's write of equal text for another copier's copy of its own.

**Fix.** Only a version that came from the source counts (`Comparison.isCopiedSince`). Otherwise the write in the old index gets 500.

**Test.** `WrittenInBothTest.aRivalOfEqualTextAfterTheSwapIsNoCopyOfTheWrite`.

**Cost.** A few more 500s in the moment of a swap.
