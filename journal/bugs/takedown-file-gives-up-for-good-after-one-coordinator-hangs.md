# `takedown --file` gave up for good after one coordinator hung

Case: `takedown-file-gives-up-for-good-after-one-coordinator-hangs`. Found by the tester of the clients, a model. It came with `ca925dd4`.

**How it showed.** One node of three froze for 70 s and was killed. The command sent nothing more, and listed 52,000 of 60,000 ids as left.

**Cause.** The cluster counted as silent from its last answer, so one request that hung for a minute was enough, and no request was sent afterwards.

**Fix.** Silence, and the minute without progress, count from the first failure.

**Cost.** Where no coordinator answers at all, the command waits out one more try. A bulk at a node that stayed frozen [still held the list up](a-frozen-node-holds-a-takedown-list-for-five-minutes.md).

**Test.** `BulksOfCommandsTest.aTakedownIsTriedAgainAfterABulkHasHungForLong`, which takes a minute.
