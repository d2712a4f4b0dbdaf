# A GET across a swap shows a write that the copy never gets

**Found by** an outside tester, a model. Its case is `a-get-across-a-swap-shows-a-write-that-the-copy-never-gets`.

A read found a failed put in the old index, and stalled. After the swap a `_create` of that id got 201, and then the read showed the put.

**Cause.** Only a write was withheld if the new index had been written meanwhile.

**Fix.** So is any answer that began before the swap.

**Test.** `CopyHistoryTest.aReadFromBeforeASwapShowsNothingThatALaterWriteDidNotSee`.
