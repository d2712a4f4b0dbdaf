# `load` dates every 125th midnight in seconds 1970

**Found by** the clients' tester, a model. Its case is `load-dates-every-125th-midnight-in-seconds-1970`.

**How it shows.** `"published": 1706400000` is loaded as a day in 1970, where the next midnight is refused.

**Cause.** `MappingFit.checkDate` passes any whole half hour of milliseconds, so that real times of early 1970 load.

**Fix.** Only 0 is excepted. Every midnight in milliseconds is a midnight in seconds too, so no narrower exception tells them apart. True milliseconds within four months of 1970-01-01 now need the format `epoch_millis`.

**Test.** `MappingFitTest.refusesANumberThatIsHardlyEpochMilliseconds`. It expected 2592000000 to pass, which is also 2052-02-20 in seconds, and now expects a refusal.
