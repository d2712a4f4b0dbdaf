# Behind HAProxy over HTTPS, a write landed after a pause and undid a delete

**Found by** the tester of clients and connectors, a model. A node was paused for 14 s. A small put timed out at its client, which then deleted the id elsewhere. When the node woke the document came back, and a bulk without ids was stored twice.

**Cause.** A pause counted as silence only for large bodies. A small request was taken to have lain in the socket, where the kernel dates it. But over TLS only the hello lay there, and the proxy sent the request after the pause. Where `TCP_INFO` is refused, no small request was dated either.

**Fix.** `Holdups` counts a pause for every request whose first byte, or whose handshake, is read within 2 s of its end. I did not keep it to TLS, since a proxy's queue or a full backlog holds a request in the same way.

**Cost.** For 2 s after a pause of 7 to 9 s or more, new single puts and deletes get 429 at that node. After one of 4 s, new bulks take 0.8 s longer.

**Tests.** `HangUpTest.aSmallPutThatComesJustAfterALongPauseOrWithALongGapIsRefused` and `HoldupsTest`.
