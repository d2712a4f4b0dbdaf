# One failed fsync in an election stopped a controller from ever standing again

Found by the tester of leads, a model.

**How it showed.** The leader was killed while fsync failed for 3 s. The other two never elected one.

**Cause.** In Ratis 3.3.0, `LeaderElection.runImpl` catches the failure to store the new term and shuts
down only itself. The server stays a candidate, with no thread and no timer.

**Fix.** `Progress` notices a server that neither follows nor stands for 3 s, and the log is opened
again. That alone would not do: a reopened log waited to hear from the dead third controller. But a
process knows what it has promised, so it now carries its term and its last flushed entry over as the
floor, and goes on at once if the log still reaches that.

Reading Ratis showed two more silent deaths. If the flush of a batch fails, the earlier entries' futures
never complete, and our one thread for calls waited on them for ever, through every later opening. It
now gives up when the log closes. And a leader that cannot read an old entry restarts its sender without
end, which `Progress` now counts. That last one has no test.

**Cost.** None while all is well. A controller that gets no processor for 3 s, while its watch does,
opens its log again needlessly.

**Tests.** `RecoveryTest.twoControllersElectALeaderThoughNeitherCouldStoreItsTerm` and
`aFollowerWhoseFlushOfSeveralEntriesFailsGoesOn`, `ProgressTest`, and
`ReadmissionTest.aLogThatOneProcessOpensAgainNeedsNobodysWordUnlessItHasGoneBack`.
