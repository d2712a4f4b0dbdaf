# Synonyms that begin with the same word miss hits

**Open. Found by** an outside tester, a model. Its case is `synonyms-that-begin-with-the-same-word-miss-hits`. No fix has been tried.

**How it shows.** With `scotus, supreme court, supreme bench` in the search analyzer, "supreme court" misses "the supreme court ruled".

**Cause, as read.** `ChainAnalyzer.createComponents` ends each chain with `RemoveDuplicatesTokenFilter`. It ignores position lengths, and so cuts a branch of the graph.

**Test.** `OpenBugsTest.synonymsMayBeginWithTheSameWord`, which is expected to fail.
