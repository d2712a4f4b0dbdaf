# A second swap back waits for an absent replica if the old index was a copy

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** An index that was itself a copy is reindexed, swapped out, back and out again. With one node dead, a second swap back got 503, where the first got 200.

**Cause.** `CatchUp.outranksStrandedWrites` wanted every other edge into the target to be at the stage of having caught up. The second swap back mixes documents into the target, which takes that stage from the edge of the deleted source, though nothing has been sent along it.

**Fix.** It is enough that no reindex or catch-up has begun on that edge since it caught up (`Copy.isIdleSinceCatchUp`).

**Test.** `SwapBackTest`. **Cost.** None.
