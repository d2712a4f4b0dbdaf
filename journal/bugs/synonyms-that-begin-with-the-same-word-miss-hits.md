# Synonyms that begin with the same word miss hits

**Found by** an outside tester, a model (case `synonyms-that-begin-with-the-same-word-miss-hits`). With the rule `scotus, supreme court, supreme bench`, "supreme court" missed its own text.

**Cause.** Every chain ended in Lucene's filter of duplicates, which ignores where a term ends, and so cut a branch of the graph.

**Fix.** Queries end their chain in `DistinctEdges`, which compares the end too. Indexing keeps the old filter: an index stores no ends, and its terms must not change.

**Test.** `QueryTermsTest.synonymsMayBeginWithTheSameWord`.
