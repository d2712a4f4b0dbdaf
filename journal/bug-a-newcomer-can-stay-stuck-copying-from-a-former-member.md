# A newcomer can stay stuck copying from a former member

**Open. Found by** the simulation, in one of 200,000 small seeds at 4d98da7: `simulation/simulate --trace 127245`. It has not been seen on real nodes.

**How it showed.** A shard moves from b to d. Both find their copies corrupt, and then b is gone for good. Thirty seconds later d still says "copying from b", though a and c serve and answer. No answer was wrong, and nothing was lost.

**Cause.** Not found. In the trace d sends b nothing but `Hello` once b has gone, so `Copying.watch`, which gives up only on an open question, may be watching a pull that waits for something local. The seed passes at 059159c, but a seed plays out differently on other code, so that does not show when the bug came.

**Fix.** None has been tried.

**Test.** `SeedsTest.aNewcomerThatLosesItsCopyDuringAHandoverRecovers`, which is expected to fail. Any change to the messages may move the seed off the bug, so a fix needs a script.
