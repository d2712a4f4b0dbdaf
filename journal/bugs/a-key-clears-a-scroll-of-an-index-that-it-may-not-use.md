# A key clears a scroll of an index that it may not use

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** A limited key sends another's scroll id to `DELETE /_search/scroll`. It gets a 200, and that scroll's next page a 404. Reading with the id rightly gets 403.

**Cause.** `WalkApi` does not hold the id's names against the caller when it clears it.

**Test.** `SecurityTest.aLimitedKeyCannotClearAScrollOfAnotherIndex` is expected to fail. No fix has been tried yet.
