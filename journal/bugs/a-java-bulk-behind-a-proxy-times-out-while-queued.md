# A Java client's bulk timed out behind a proxy while it was queued

**Found by** a developer, a model, as what was left of [an earlier fix](java-clients-bulk-gives-up-after-30-s-while-the-cluster-makes-progress.md).

**Cause.** A bulk that waits for room hears of other clients' progress by an interim 102, which [cannot pass a proxy](java-bulks-time-out-behind-an-nginx-that-forwards-connection.md).

**Fix.** The client names half of its timeout, at most 15 s, in `Quillstone-Resend-Millis`. Once a proxied body has waited that long and its queue has moved, the node refuses it unread with `still_queued_exception`. The client sends it again with the time that it has waited, by which `UploadBudget` orders the queue.
A queue that stands still says nothing, so the client still times out then. A body that only leaves the queue is no longer news, or two clients would keep each other waiting for ever.

With a timeout of 8 s, behind 50 other clients, bulks of 3 MB were stored after 49 to 51 s through HAProxy 2.6, and through nginx 1.22 with and without buffering of requests.

| rejected | why |
| --- | --- |
| The client asks for progress on another connection. | A balancer may send that to another node, and the proxy's own timeout would still end the silent request. |
| The node begins its 200 before it has the body. | A proxy may stop sending a body once it has an answer, and a bad bulk could no longer get its 400. |

**Cost.** A waiting bulk is uploaded again every 15 s.

**Tests.** `SlowWriteTest.behindAProxyThatNewsIsARefusal`, `UploadQueueTest`, and `PatientCallsTest.aBulkThatIsStillQueuedComesAgainWithTheTimeThatItHasWaited`.
