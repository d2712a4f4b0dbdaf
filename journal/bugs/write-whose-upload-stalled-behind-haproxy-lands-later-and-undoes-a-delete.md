# A write whose upload stalled behind HAProxy landed later and undid a delete

**Found by** the tester of clients and connectors, a model. The link from HAProxy to a node was cut for 14 s in the middle of a body. The client gave up after 10 s and deleted the id elsewhere. When the link healed the document came back, and a bulk without ids was stored twice.

**Cause.** Only pauses and waits for room counted as silence, and not a gap between a request's bytes.

**Fix.** `Holdups` counts every gap of 2 s or more, in a handshake, a head or a body. A cut that begins before a request's first byte cannot be seen, since it looks like an idle connection.

**Cost.** A single put whose own client leaves such gaps for 9 s in all gets 429, or for up to 25 s with a longer `timeout`. A bulk like that takes 0.8 s longer.

**Tests.** `HangUpTest.aSmallPutThatComesJustAfterALongPauseOrWithALongGapIsRefused` and `HoldupsTest`.
