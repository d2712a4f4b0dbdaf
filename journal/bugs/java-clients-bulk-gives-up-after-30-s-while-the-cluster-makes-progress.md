# The Java client's `bulk` gives up while the cluster makes progress

**Found by** an outside tester, a model. Its case is `java-clients-bulk-gives-up-after-30-s-while-the-cluster-makes-progress`.

**How it shows.** Of 400 bulks that are sent at once, those still waiting after 30 s fail with `NoAnswerException`, while others are being acknowledged.

**Cause.** A node says nothing to a body that waits for room, and `Call.Attempt.moved` counts only a call's own bytes as progress.

**Fix.** `PatientCalls` notes when each patient call moves, and a call's timeout counts from the last move of any before it at its coordinator. Counting every call would let a steady load keep one on a dead connection for ever.

That leaves a bulk behind other clients' bulks. So a node also sends it an interim 102 when the queue moves, at most once a second. Some clients and proxies take a 102 for the answer, so only a client that asks, and is [connected directly](java-bulks-time-out-behind-an-nginx-that-forwards-connection.md), gets one.

**Test.** `PatientCallsTest` and `SlowWriteTest.aBulkThatWaitsForRoomHearsOfOtherClientsProgressOnlyIfItAsks`.
