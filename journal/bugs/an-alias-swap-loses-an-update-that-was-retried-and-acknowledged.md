# An alias swap loses an update that was retried and acknowledged

**Found by** an outside tester, a model. Its case is `an-alias-swap-loses-an-update-that-was-retried-and-acknowledged`.

180 of 494 updates that got 500, and then `noop`, were undone by the swap.

**Cause.** A failed carry was forgotten, and reads vouched for the source alone.

**Fix.** `Vouching` carries an id before any outcome shows it. See [the record of copies](../record-of-copies.md).

**Test.** `SwapsTest.whatAReadHasShownDuringASwapOutlastsIt`.
