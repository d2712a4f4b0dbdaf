# `bench load` replaced a ledger that was in use

A lead of the fixer of the search box, a model, shown by the fixer of the commands, a model, with the test below.

**How it showed.** A load ran beside a driver that held the same ledger, though the manual says that a second driver is refused.

**Cause.** Only the commands that drive took the lock.

**Fix.** `load` takes it too, as a shared one, since the loads of several `--driver` shares write the same ledger.

**Cost.** None.

**Test.** `BenchCommandTest.aLedgerThatIsInUseIsRefused`.
