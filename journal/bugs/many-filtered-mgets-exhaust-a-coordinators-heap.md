# Many filtered `_mget`s exhausted a coordinator's heap

**Found by** the stress tester, a model. 400 clients each asked for 9 MB of documents with a `_source` filter. The coordinator gave no 429, and ran out of heap.

**Cause.** The documents left the coordinator's allowance when the read ended, and entered the budget for responses only when a worker began. The queue between the two had no bound.

**Fix.** `Call` takes the room in the thread that ends the read, before the answer is queued. A queued answer is dropped when its client hangs up, and refused when its `timeout` ends.

**Cost.** Such reads get 429 past the budget, where they used to wait.

**Test.** `LanesTest.documentsThatWaitForAWorkerHoldRoomAndAreRefusedAtTheirDeadline`.
