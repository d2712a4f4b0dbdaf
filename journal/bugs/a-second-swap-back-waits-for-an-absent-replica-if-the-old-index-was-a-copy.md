# A second swap back waits for an absent replica if the old index was a copy

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** An index that was itself a copy is reindexed, swapped out, back and out again. With one node dead, a second swap back gets 503, where the first got 200.

**Cause.** It is not traced. `CatchUp.outranksStrandedWrites` wants every other edge into the target to have caught up. The guess was that the edge from the deleted source loses that stage, but in the tests' model of the copies it keeps it.

**Test.** `SwapBackTest` is expected to fail.
