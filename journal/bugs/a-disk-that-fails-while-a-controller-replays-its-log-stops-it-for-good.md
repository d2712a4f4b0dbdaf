# A disk that failed while a controller replayed its log stopped it for good

Found by a tester of the controllers' fixes, a model, by failing file calls at random under three controllers.

**How it showed.** The disk worked again, but one controller stayed without a leader until its process was
restarted, and kept a core busy. Health was yellow.

**Cause.** A failed fsync had the log closed while Ratis was still applying old entries, which it reads from
disk. Its close waits until all that is committed is applied. If a read fails after that wait has begun, the
applying thread neither goes on nor ends, so the close never returned and the log was never opened again.

**Fix.** `Session.close` first waits until those entries are applied, or until the failed read has made
Ratis close itself. Ratis offers no way to end that thread, so a gap remains: a commit would have to arrive in
the moment between our wait and Ratis's, and its entry be unreadable.

**Cost.** None, since the close waited for the same entries before.

**Test.** `FaultSweepTest.aReadThatFailsWhileTheLogClosesLeavesItFreeToOpen`.
