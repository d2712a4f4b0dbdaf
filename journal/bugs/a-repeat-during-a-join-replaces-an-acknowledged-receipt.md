# A takedown that is repeated during a join replaces its acknowledged receipt

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** While a join was copying 10,000 takedowns, 20 were sent again to the new index, and 16 got a new time and reason. Once the old index is deleted, the first receipt is gone.

**Cause.** The repeat stores its own receipt first. `RivalReceipts` settles nothing unless every member's takedown is recent, and the join's copy then leaves the new one.

**Test.** `RivalTakedownsTest.aRepeatDuringAJoinGetsTheFirstReceipt` is expected to fail. No fix has been tried yet.
