# A cancelled call of the Java client went on, and undid a later delete

**Found by** the second tester of the HTTP fixes, a model. A caller gave up on a bulk with `orTimeout` while its coordinator was paused, and deleted the id at another. When the first woke, the document came back. The case is `cancelled-java-call-goes-on-and-undoes-a-later-delete`.

**Cause.** When a call's future was cancelled or timed out, `Client` only forgot the call. Its connection stayed open, so the node saw a client that waited. Other calls end after their 30 s, but since [a bulk counts only silence](java-client-gives-up-on-a-bulk-that-is-making-progress.md), nothing but closing the client stopped one.

**Fix.** A write whose future fails has its connection closed, or is dropped if it still waits for one.

**Cost.** That connection, and its coordinator is avoided as after any timeout.

**Test.** `ClientTest.cancellingAWriteHangsUp`.
