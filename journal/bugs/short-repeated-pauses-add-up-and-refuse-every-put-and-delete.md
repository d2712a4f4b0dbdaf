# Short, repeated pauses added up, until every put and delete was refused

**Found by** the tester of the clients, a model. A coordinator was paused for 1.2 s in every 2.9 s. From the fourth pause on, every single put and delete got 429 at once, though it was sent while the node ran. The case is `short-repeated-pauses-add-up-and-refuse-every-put-and-delete`.

**Cause.** `PauseWatch` joined a pause to the one before if under 2 s lay between them, without end, and a new request was charged with the whole chain. That came with the fix of write-behind-haproxy-over-https-lands-after-a-pause-and-undoes-a-delete.

**Fix.** A pause stops counting once the loop has run for 2 s in all since it ended, in one stretch or in several. Pauses that leave no time to catch up still add up, so a node that is stopped for about four fifths of the time still refuses such writes.

**Test.** `HoldupsTest.aRequestCannotHaveWaitedThroughPausesThatTheNodeHasSinceCaughtUpWith`, which failed first, as did the case.
