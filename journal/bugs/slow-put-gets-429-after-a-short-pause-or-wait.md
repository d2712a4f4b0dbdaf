# A slow put got 429 after a short pause or wait

**Found by** the tester of the HTTP fixes, a model. A put of 2 MiB was sent steadily over 12 s, and the node was paused for 1.2 s near its start. It got 429, "the write waited for so long that its client may have given up". So did three of four puts of 6 MiB that were each sent over 25 s to a node with a heap of 512 MB, with no fault at all. f9b1651 stored them all. Nothing is lost, and the refusal is true.

**Cause.** `Connection.arrived` counted as silence all the time since the pause or the first wait for room began, including the time in which the client went on sending. A single put is refused after 9 s of that, or 25 s at most with a longer `timeout`. Large single puts also have a quarter of the room that they had, so they wait sooner.

**Fix.** `Holdups` adds up only the pauses, the waits for room and the gaps of 2 s or more, as if all of them had come after the sender's last byte. That keeps the margin against an abandoned put: bytes that a slow link or a proxy passes on after their client has gone were never counted without a holdup either. It also counts every pause, where only the latest counted before.

**Left as it is.** A put that really waits for room for over 9 s still gets 429, as can happen to those of 6 MiB. The rest of its body may have lain in buffers all that time, so the node cannot tell it from one whose client has given up behind a proxy.

**Cost.** None.

**Tests.** `HangUpTest.aPutWhoseBodyKeepsComingLongAfterAShortWaitIsStored` and `HoldupsTest`.
