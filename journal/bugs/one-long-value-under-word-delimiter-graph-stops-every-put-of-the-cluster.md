# One long value under `word_delimiter_graph` stopped every put

**Found by** a tester, a model. The case is `one-long-value-under-word-delimiter-graph-stops-every-put-of-the-cluster`.

**How it showed.** 1.3 MB of prose under the `keyword` tokenizer took each replica 45 s or more, and other puts got 500 meanwhile.

**Cause.** For each part, Lucene's filter restores a saved state, which copies the whole term.

**Fix.** `LongTermParts` gives the filter its text in an attribute that saves nothing. The terms are the same, so stored documents gain too. All the values of a new document now share one limit of steps.

**Test.** `PartGrowthTest`, and `LongValuesTest.aTermIsSplitAsByLucenesFilterAlone` and `aDocumentsValuesShareOneLimit`.

**Cost.** Two more copies of each term under that filter.
