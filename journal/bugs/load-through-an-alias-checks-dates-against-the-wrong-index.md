# `load` through an alias checks dates against the wrong index

**Found by** an outside tester, a model. Its case is `load-through-an-alias-checks-dates-against-the-wrong-index`.

**How it shows.** Only the alias's write index maps the date `filed`. A count of seconds there is loaded as a day in 1970, with exit code 0.

**Cause.** `LoadCommand.mappingOf` takes the alias's first index, and not the one that is written.

**Fix.** `LoadTarget` takes the write index. If an answer names another index, the alias has moved: the records that were on their way are checked there and reported, and later ones before they are sent.

**Test.** `LoadTest.anAliasStandsForItsWriteIndex` and `aRecordThatFollowsAMovingAliasIsJudgedWhereItLands`.
