# Fresh writes get 429 after a long pause

**Open: a fix was undone. Found by** an outside tester, a model, who saw it once, and then by `SwapsTest`.

**How it showed.** For 2 s after a coordinator's pause of about 9 s or more, every new single write got 429. Nothing was stored or lost.

**Cause.** `PauseWatch` dates whatever arrives in that time from the start of the pause, since it might have waited at a proxy.

**The attempt.** A proxy queues a request only behind others that the node has not answered, and sends it on when one of those ends. So `ProxyQueues` charged a request with the pause only if it came before, or within 500 ms after, the end of one that had waited for a second or more.
The kernel dates the close of a client that left during the pause, so that one casts no doubt on later requests. What a request's own connection shows, a held handshake included, counts as before.

Three processes, with one stopped for 11 s. The fresh writes were two puts, a delete, an update, a put without an id and a new index. Twelve puts were abandoned.

| during the pause | fresh writes stored, before | after | abandoned puts stored, before and after |
| --- | --- | --- | --- |
| No request came. | 0 of 6 | 6 | |
| Direct clients gave up. | 0 | 6 | 0 |
| Clients gave up behind HAProxy 2.6 with `maxconn 1`. | 0 | **0** | 0 |

**Why it was undone.** A tester of the fix, a model, had an abandoned put undo a delete in two ways. HAProxy with `maxconn` and `check inter 1s` sends its queue on over 500 ms after the pause (case `a-queue-behind-a-health-check-now-stores-an-abandoned-put-after-a-pause`).
And the kernel dates only a request's last bytes, so an upload that stalled during the pause looked fresh (`a-put-whose-upload-stalled-during-a-pause-now-undoes-a-delete`). The second could be mended. In the first, the node gets the same bytes at the same times as from a fresh client, so it must either refuse both or store both. A 429 loses nothing.

| rejected | why |
| --- | --- |
| Store a doubtful put or delete if its id has not been written since the pause began, as `SlowPuts` does. It was written, and taken out. | It undoes no later write of the id, but it stores an abandoned put from a proxy's queue. Where the node cannot tell, it refuses. |
| Doubt only requests from the address of one that waited. | A proxy may have several addresses, or use its clients'. |
| Tell a proxy by its headers. | HAProxy adds none by default. |

The Java client takes such a write to another coordinator, so only other clients see it.

**Test.** `HangUpTest.aPutThatWasSentJustAfterALongPauseIsStored`, which is expected to fail. `SwapsTest` waits after each case until its node takes writes.
