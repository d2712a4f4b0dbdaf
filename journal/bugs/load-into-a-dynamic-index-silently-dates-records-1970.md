# `load` into a dynamic index dates records 1970

**Found by** an outside tester, a model. Its case is `load-into-a-dynamic-index-silently-dates-records-1970`.

**How it shows.** One record makes `filed` a date, and a later one has a count of seconds there. It is loaded as a day in 1970, with exit code 0.

**Cause.** `LoadCommand.call` reads the mapping once, so `MappingFit` checks no field that the load itself adds.

**Fix.** A record with a new field is checked against the mapping that it leaves, which the coordinators' own `PutValidator` works out. `LoadTarget` reads the mapping again before and after it, and keeps its own if a coordinator describes an older one.

**Test.** `LoadTest.aDateFieldThatTheLoadAddsIsCheckedThoughTheCoordinatorDescribesAnOldMapping` and `soIsOneThatATemplateMakesOfTheRecordItself`.
