# A disk that failed while a controller replayed its log stopped it for good

Found by a tester of the controllers' fixes, a model, by failing file calls at random under three controllers.

**How it showed.** The disk worked again, but one controller stayed without a leader until its process was
restarted, and kept a core busy. Health was yellow.

**Cause.** A failed fsync had the log closed while Ratis was still applying old entries, which it reads from
disk. Its close waits until all that is committed is applied. If a read fails after that wait has begun, the
applying thread neither goes on nor ends, so the close never returned and the log was never opened again.

**Fix.** `StuckApplier` watches each close, and ends that thread if it has failed. Ratis has no public way to
do so, so it uses reflection. A first fix only waited until the entries were applied before it closed. That left
a gap for a commit that arrived just after the wait, which the second test shows by holding a new leader's first
flush until Ratis has begun to close.

**Cost.** None.

**Test.** `FaultSweepTest.aReadThatFailsWhileTheLogClosesLeavesItFreeToOpen`, and
`soDoesOneOfAnEntryThatIsCommittedOnlyOnceTheCloseHasBegun`. Both fail if Ratis renames what is reflected on.
