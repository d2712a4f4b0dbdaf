# A takedown that is repeated during a join replaces its acknowledged receipt

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** While a join was copying 10,000 takedowns, 20 were sent again to the new index, and 16 got a new time and reason. Once the old index was deleted, the first receipt was gone.

**Cause.** The repeat stores its own receipt first. `RivalReceipts` settled nothing unless every member's takedown was recent, and the join's copy then left the new one.

**Fix.** A receipt from after the join gives way to one from before it, before the repeat is answered. The removal still comes first. See [the design](../one-receipt.md).

**Test.** `RivalTakedownsTest.aRepeatDuringAJoinGetsTheFirstReceipt`.

**Cost.** Such a repeat takes one more write.
