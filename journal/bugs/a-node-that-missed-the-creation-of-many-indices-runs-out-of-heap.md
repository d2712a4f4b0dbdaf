# A node that missed the creation of many indices ran out of heap

**Found by** a tester, a model. Its case is `a-node-that-missed-the-creation-of-many-indices-runs-out-of-heap`.

**How it showed.** A node of 512 MB returned to 100 new indices, each with a document of 6 MB, and died in its recovery.

**Cause.** Each such index is a group of its own. All groups fetched at once, and one that waited for room on the disk kept what it had fetched.

**Fix.** `TransferTurns` lets two pulls of like urgency take changes or files from one peer at a time. A pull that waits for the disk drops its changes and its turn. One set of turns for the whole node was rejected, since two silent peers would hold them all. Answers from many peers can still come together, so one that finds the intake full is dropped, and fetched again after a growing pause.

**Test.** `ManyGroupsTest`.
