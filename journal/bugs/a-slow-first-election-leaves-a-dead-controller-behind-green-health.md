# A slow first election left a dead controller behind green health

Found by the tester of the service, a model, once with no injected fault.

**How it showed.** A deposed first leader refused the next leader's entry 0 for ever. Health was green,
and the next failure stopped all writes.

**Cause.** Ratis's `ServerImplUtils.effectiveCommitIndex` takes a request with no previous entry to
follow index 0, where it should be -1. So a bare heartbeat committed the follower's own entry 0, which
was of its own lost term, and Ratis never replaces a committed entry.

**Fix.** `Doorkeeper.withSafeCommit` lowers such a request's commit index to its own last entry. As a
backstop, a follower that applies nothing while its leader is ahead shows in health after 2 s, and opens
its log again after 10 s, which forgets the commit index and keeps the vote and the log.

**Cost.** None.

**Tests.** `RecoveryTest.aFirstLeaderThatIsDeposedBeforeItSendsAnEntryTakesTheNextLeadersLog`, and
`ProgressTest` for the backstop.
