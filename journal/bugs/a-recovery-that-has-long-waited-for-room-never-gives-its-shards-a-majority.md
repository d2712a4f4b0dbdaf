# A recovery that had long waited for room never gave its shards a majority

Case: `a-recovery-that-has-long-waited-for-room-never-gives-its-shards-a-majority`, by the tester of the fixes to recoveries, a model.
It came with [the fix before](a-recovery-spends-its-room-for-erasure.md), and was never released.

**How it showed.** A nearly full node restarted, lacked 1 MB, and waited for room while its peers took many writes. Then a peer died.
The node should have used its room for erasure after 30 s. Two minutes later takedowns still got 503. Nothing was lost.

**Cause.** `Shortfall` counted from the waiting pull's place in the source's log, which the source had forgotten by then.
`Lookahead` gave up there and left the comparison to its next call, but each count has a new `Lookahead`.

**Fix.** The count makes that second call itself.

**Cost.** Such a count reads all of the source's ids.

**Test.** `RoomForCopiesTest.aRecoveryIsJudgedThoughItsSourceHasForgottenItsPlaceInTheLog`, which failed first. The first tries of the case wrote too little for the source to forget.
