# Fresh writes get 429 after a long pause

**Partly open. Found by** an outside tester, a model, who saw it once, and then by `SwapsTest`.

**How it showed.** For 2 s after a coordinator's pause of about 9 s or more, every new single write got 429. Nothing was stored or lost.

**Cause.** `PauseWatch` dated whatever arrived in that time from the start of the pause, since it might have waited at a proxy.

**Fix.** A proxy queues a request only behind others that the node has not answered, and sends it on when one of those ends. So `ProxyQueues` charges a request with the pause only if it came before, or within 500 ms after, the end of one that had waited for a second or more.
The kernel dates the close of a client that left during the pause, so that one casts no doubt on later requests. What a request's own connection shows, a held handshake included, counts as before.

Three processes, with one stopped for 11 s. The fresh writes were two puts, a delete, an update, a put without an id and a new index. Twelve puts were abandoned.

| during the pause | fresh writes stored, before | after | abandoned puts stored, before and after |
| --- | --- | --- | --- |
| No request came. | 0 of 6 | 6 | |
| Direct clients gave up. | 0 | 6 | 0 |
| Clients gave up behind HAProxy 2.6 with `maxconn 1`. | 0 | **0** | 0 |

**Still open.** A fresh write gets 429 for up to 2 s if any request was still waiting when the pause ended, which is usual on a busy node. The node then gets the same bytes at the same times as from a proxy's queue.
So does a body of over 32 KB, which may have filled its socket so that the kernel's date is too late, and any write where the kernel gives no dates.

| rejected | why |
| --- | --- |
| Store a doubtful put or delete if its id has not been written since the pause began, as `SlowPuts` does. It was written, and taken out. | It undoes no later write of the id, but it stores an abandoned put from a proxy's queue. Where the node cannot tell, it refuses. |
| Doubt only requests from the address of one that waited. | A proxy may have several addresses, or use its clients'. |
| Tell a proxy by its headers. | HAProxy adds none by default. |

**Cost.** Three small objects for each request, and one or two system calls for a request that has taken a second. A proxy that takes over 500 ms to send its next request, and ends no other meanwhile, is no longer caught.

**Tests.** `WritesAfterAPauseTest`, of which `soIsOneThatComesJustAfterAnotherClientsLongWait` is expected to fail.
Half of a case of `HangUpTest` wanted a 429 for a put that had waited behind nothing, which is this bug. `writesThatAProxyHadQueuedAreRefused` and `soIsAPutThatTheKernelCannotDate` replace it. `SwapsTest` no longer waits 3 s after each case.
