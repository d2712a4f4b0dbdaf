# Failover stayed slow after the disks had recovered

**Found by** the tester of the health fixes, a model. It came with the fix of [slow fsyncs](slow-fsyncs-leave-the-controllers-without-a-leader.md), and was in no release.

**How it showed.** All controllers' fsyncs took 2 s for 8 s, during an election. With the disks quick again and health green, the leader was paused, and writes stopped for 14 s. Without the slow spell it was under 2 s.

**Cause.** A controller that agrees to another's standing holds back for four of its last writes, up to 40 s. Nothing shortened that wait, even if it had the only log that could win the next election.

**Fix.** What is left of the wait shrinks with the time of a write. A controller that is held back and knows no leader measures its disk every half second.

**A wrong guess.** Waits of 1.7 s remained, and looked like elections too. They were the 429s that a coordinator gives for 2 s after a long pause.

**Cost.** A few more durable writes in a slow election.

**Test.** `ElectionPaceTest`.
