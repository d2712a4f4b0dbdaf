# Two drivers on one ledger void a run

A model saw one `bench` run that was void with `UNWRITTEN_HIT`, and guessed that two drivers had shared a ledger.

**How it showed.** On six real nodes, one driver alone found nothing wrong in 1,279 answers. Two that overlapped on one
ledger were both void, with 77 and 563 `UNWRITTEN_HIT`s. That fits the guess. The first run's files are gone, so it does not prove it.

**Cause.** Each driver reads the ledger at its start, and takes the other's writes for writes that nobody made.

**Fix.** A driver locks its ledger. It costs nothing.

**Test.** `BenchCommandTest.aLedgerThatIsInUseIsRefused`.
