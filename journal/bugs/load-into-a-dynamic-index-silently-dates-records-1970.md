# `load` into a dynamic index dates records 1970

**Open. Found by** an outside tester, a model. Its case is `load-into-a-dynamic-index-silently-dates-records-1970`. No fix has been tried.

**How it shows.** One record makes `filed` a date, and a later one has a count of seconds there. It is loaded as a day in 1970, with exit code 0.

**Cause, as read.** `LoadCommand.call` reads the mapping once, so `MappingFit` checks no field that the load itself adds.

**Test.** `OpenBugsTest.loadChecksADateFieldThatItAdds`, which is expected to fail.
