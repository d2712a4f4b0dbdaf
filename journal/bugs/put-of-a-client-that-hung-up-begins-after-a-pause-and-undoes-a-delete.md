# A put whose client had hung up began after a pause, and undid a delete

**Found by** the tester of clients, a model. A coordinator was paused. The stock npm client timed out, sent its put to another node, and later deleted the document. When the coordinator woke it stored the first copy, and 4 of 4 deleted documents were back.

**Cause.** The only check was `channel.isActive()` before the handler ran. Netty hands over a request before it reads the close that lies behind it. A body larger than the socket's buffer also ends after the pause, so it had a fresh timeout. Single puts did not listen for a hang-up, and `RestoreGate` hid one from a bulk and dropped its patience.

**Fix.** No check before the survey can be enough, since the client may leave during it. Writes now carry a `Requester`, and `PresenceCheck` asks it after the stamp is fixed and before any `Store` is sent. A client that is there then can only start later writes, which get higher stamps. `PeerState` asks the kernel for the socket's state, or lets the event loop read once more where it cannot. Puts, deletes, takedowns, bulks and restores all pass their sender, and `RestoreGate` passes the terms on whole.

`PauseWatch` dates a large body from the start of the pause that held it up. I first meant to date it by the kernel's time at its first read, but that read opens the window, and more bytes arrive at once.

**Cost.** One `getsockopt` for each call in each batch of stores, and a timer twice a second on each event loop. A client that closes only its sending half no longer has its write stored.

**Tests.** `LateWriteTest`, `HangUpTest.aWriteThatLiesInTheSocketBeforeItsClientsCloseIsNotStored`, `RestoreGateTest.aLoadKeepsItsPatienceAndItsRequesterDuringARestore`. `BulkLoadTest.aLoadThatItsCallerAbandonsBeginsNoMoreWrites` now hangs up through its requester, with the same assertions.
