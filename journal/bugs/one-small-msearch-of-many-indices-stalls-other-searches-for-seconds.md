# One small `_msearch` of many indices stalls other searches for seconds

**Found by** an outside tester, a model (case `one-small-msearch-of-many-indices-stalls-other-searches-for-seconds`). 80 searches of 60 indices, in 15 KB, held up a socket's thread for 7 to 11 s.

**Cause.** The body's size alone decided where it was parsed. Each search is parsed once for every index, and nothing looked at the clock.

**Fix.** `ParsingTurns` gives the workers a search of over two indices, and [the rest of a slow `_msearch`](an-msearch-of-many-items-is-parsed-on-its-socket.md). A request has one search with them at a time. Parsing stops at the deadline, with a 429.

**Test.** `SlowParsingTest`.
