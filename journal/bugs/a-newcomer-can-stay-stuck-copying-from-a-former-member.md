# A newcomer stayed stuck copying from a former member

**Found by** the simulation, in one of 200,000 small seeds at 4d98da7: `simulation/simulate --trace 127245`. It has not been seen on real nodes.

**How it showed.** A shard moves from b to d. Both find their copies corrupt, and then b is gone for good. Thirty seconds later d still says "copying from b", though a and c serve and answer. No answer was wrong, and nothing was lost.

**Cause.** `Copying` had one patience for all its sources. Jumps of d's clock made questions to a and c look unanswered, and their answers late, so it had grown to 48 s before b was first asked.
It could grow much further. After one long stall up to 16 abandoned questions are answered together, and each answer doubled it. A source that died later then held up the recovery or the move for minutes.

**Fix.** Each source has a `Patience` of its own. A late answer counts only for the time since the late answer before it, so answers that come together double it once.
A source that has stalled once and then dies is left within 48 s, and one that was never slow within 2 s.

**Wrong guess.** The first note on this bug took the lone `Hello`s in the trace for a pull that waited for something local. They were the small requests that follow an unanswered large one.

**Cost.** A node behind a very slow link learns of it once for each source. In the simulated world a copy took under 1% longer at 500 bytes a second, 5% at 50 and 13% at 5.

**Tests.** `SlowLinkTest.aLongWaitForOneSourceDoesNotKeepARecoveryWithAnotherThatHasDied` and `answersThatOneStallHeldUpDoNotKeepARecoveryWithThatSourceOnceItHasDied`. Both failed first.
They replace the test of that one seed in `SeedsTest`, which any change to the messages could have moved off the bug. The seed passed with the fix.
