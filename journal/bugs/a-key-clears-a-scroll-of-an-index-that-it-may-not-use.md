# A key clears a scroll of an index that it may not use

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A limited key sent another's scroll id to `DELETE /_search/scroll`. It got a 200, and that scroll's next page a 404.

**Cause.** `WalkApi` did not hold the id's names against the caller when it cleared it.

**Fix.** It does. A client can rewrite the names in an id, so a list's token is now a digest of those and of a random seed, and a limited key clears a list only if they give its token.

**Tests.** `SecurityTest.aLimitedKeyCannotClearAScrollOfAnotherIndex`, and `ExportTest.aLimitedKeyClearsOnlyAListThatWasMadeForItsNames`.

**Cost.** A limited key's clearing asks the controllers for the names. Its list is left to expire if its alias has moved, or if a node of 0.6 gave the id.
