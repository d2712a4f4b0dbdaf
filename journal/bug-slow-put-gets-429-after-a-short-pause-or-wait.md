# A slow put gets 429 after a short pause or wait (open)

**Found by** the tester of the HTTP fixes, a model. A put of 2 MiB was sent steadily over 12 s, and the node was paused for 1.2 s near its start. It got 429, "the write waited for so long that its client may have given up". So did three of four puts of 6 MiB that were each sent over 25 s to a node with a heap of 512 MB, with no fault at all. f9b1651 stored them all. Nothing is lost, and the refusal is true.

**Cause.** `Connection.arrived` counts as silence all the time since the pause or the first wait for room began, including the time in which the client went on sending. A single put is refused after 9 s of that, or 25 s at most with a longer `timeout`. Large single puts also have a quarter of the room that they had, so they wait sooner.

**Not fixed.** Counting only the time for which the body was held up would let these through. But the node cannot tell a slow client from a proxy that is passing on the bytes of one that has gone, so that would shorten the margin which keeps an abandoned put from undoing a later write. No fix was tried. A bulk is not refused in this way, since it can probe its client.

**Test.** `HangUpTest.aPutWhoseBodyKeepsComingLongAfterAShortWaitIsStored`, marked `@KnownBug`.
