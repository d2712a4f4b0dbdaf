# A write held up across a swap is acknowledged and lost

**Found by** a tester, a model. Its case is `a-write-held-up-across-a-swap-is-acknowledged-and-lost`.

A cut-off coordinator's `_create` got 201 after a rival's, and its delete got 200 two swaps later, with no effect.

**Cause.** Any plain write since the swap was taken to replace it, and the second swap had overwritten the origin.

**Fix.** Such a write gets 500 if the id has been written since the swap, or if the copy has been copied in turn. See [the record of copies](../record-of-copies.md).

**Test.** `SwapsTest.aWriteThatIsHeldUpAcrossTwoSwapsIsNotAcknowledgedAndLost`.
