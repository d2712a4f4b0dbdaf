# A bulk that timed out behind HAProxy was stored later

**Found by** the tester of clients, a model. A bulk of 500 documents waited for room until its client timed out and sent it again. Between 637 and 823 were stored.

**Cause.** After a silence the node sent one space, waited 250 ms, and took an open connection for a waiting client. HAProxy's first write to a client that has gone succeeds. It closes our side only at the next, which came 3 s later.

**Fix.** After 4 s of silence `EarlyAnswer` sends five spaces, 200 ms apart, and nothing is stored until the connection has outlasted them. That holds for a silence in the middle of a bulk too.

A single put or delete has no early bytes to send, since its status is not known. I rejected a 1xx as a probe, because the released Java client takes one for the answer. Such a write is refused once it has been silent for as long as a stock client waits: 9 s, or its `timeout` up to 25 s.

**What no server can know.** A hang-up that a proxy hides for less than those times, or that a cut network keeps away. And that a request is the second copy of one that had begun, if its documents have no ids.

**Cost.** A bulk that waited over 4 s for room holds that room 0.8 s longer, where it was 0.25 s. A single put or delete with a long `timeout` that reaches no majority for 25 s is now refused, even if one comes later.

**Tests.** `HangUpTest.aBulkThatWasSilentThroughAPauseIsNotStoredUntilSeveralSpacesHaveBeenTaken` and `aSingleWriteThatWasSilentForAStockClientsPatienceIsRefusedUnlessItIsATakedown`.
