# A bulk with a long timeout outlasted a partition, and undid later writes

**Found by** a tester, a model, with the stock npm client. A bulk with `timeout=1m` reached a coordinator just as that was cut off from its peers and its client. The client sent it elsewhere after 30 s and went on. The first copy was stored when the cut healed.

**Cause.** The bulk trusted that either its spaces kept the client waiting or it would hear of a hang-up. In a partition neither holds. Asking the socket does not help, since it still looks open.

**Fix.** `Deadline` remembers a call's longest time without progress. After 25 s of that a bulk begins no further write, unless it has only takedowns. Where only the client is cut off, `PeerState` takes it to have gone once our bytes have been unacknowledged for 9 s.

The same tester's stock-client-resends-a-write-with-a-long-timeout-and-the-first-try-lands-later is the case of single writes. The limit on their silence covers it: see [the bulk behind HAProxy](bulk-that-timed-out-behind-haproxy-is-stored-later.md).

**Cost.** A bulk that stands still for 25 s gets 429 for the rest, whatever its `timeout`.

**Tests.** `LateWriteTest.aClientIsToldOfTheLongestStallEvenOnceItsWritesGetOnAgain`, `HangUpTest.aBulkThatStoodStillUntilAStockClientWouldResendItGoesOnOnlyIfItIsOfTakedowns`. The rule on unacknowledged bytes has no test in the build, since it needs dropped packets. In one run in a network namespace that dropped the client's, a slow bulk of 7,500 documents stopped at 2,016.
