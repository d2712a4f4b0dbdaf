# `load` through an alias checks dates against the wrong index

**Open. Found by** an outside tester, a model. Its case is `load-through-an-alias-checks-dates-against-the-wrong-index`. No fix has been tried.

**How it shows.** Only the alias's write index maps the date `filed`. A count of seconds there is loaded as a day in 1970, with exit code 0.

**Cause, as read.** `LoadCommand.mappingOf` takes the alias's first index, and not the one that is written.

**Test.** `OpenBugsTest.loadChecksDatesAgainstTheWriteIndex`, which is expected to fail.
