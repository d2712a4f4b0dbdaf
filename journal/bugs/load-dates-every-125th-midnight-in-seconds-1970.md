# `load` dates every 125th midnight in seconds 1970

**Open. Found by** the clients' tester, a model. Its case is `load-dates-every-125th-midnight-in-seconds-1970`. No fix has been tried.

**How it shows.** `"published": 1706400000` is loaded as a day in 1970, where the next midnight is refused.

**Cause, as read.** `MappingFit.checkDate` passes any whole half hour of milliseconds, so that real times of early 1970 load.

**Test.** `OpenBugsTest.loadTakesNoRoundCountOfSecondsForMilliseconds`, which is expected to fail.
