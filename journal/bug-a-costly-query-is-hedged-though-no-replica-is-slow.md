# Open: a costly query is hedged though no replica is slow

Case: a test that a fix broke. Found by the fixer of hedging, a model, and confirmed by the tester of the service fixes, a model.

**How it showed.** On six nodes a query that takes 200 ms everywhere is now asked of up to four, where it was asked of two.

**Cause.** [The fix for a slow rack](bug-a-slow-rack-is-not-hedged-and-answers-have-no-hits.md) sends up to two scouts for a query that nothing has answered. Until something answers, a costly query and slow nodes look alike.

**Fix.** None yet. The fix stays, since the old bug emptied answers and this one only adds work, within the budget for hedges. What is left to try: send no scout for a kind of query that has been slow on every replica, and spread a query's first attempts over racks.

**Cost.** Not timed.

**Test.** `RoutingTest.aQueryThatIsSlowEverywhereIsNotHedged`, unchanged and expected to fail. It had been replaced by a test that allows the scouts. The tester judged that one less strict, so both now stand.
