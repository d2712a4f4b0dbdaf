# The first search with a synonym list stalls other searches for seconds

**Found by** an outside tester, a model (case `the-first-search-with-a-synonym-list-stalls-other-searches-for-seconds`). With 20,000 rules, searches of another index got 429 or 503 after a second.

**Cause.** An analyzer was built at its first use, on a socket's thread.

**Fix.** `AnalyzerBuilder` builds long analyzers as soon as a coordinator hears of them. Until then `ParsingTurns` gives their searches to the workers, and answers 429 at the deadline.

**Test.** `SlowParsingTest`.

**Left.** A small put that comes while its index's own analyzer is being built still waits for that on the socket's thread.
