# The analyzer `default_search_quoted` is accepted and never used

**Found by** an outside tester, a model (case `the-analyzer-default-search-quoted-is-accepted-and-never-used`). The phrase "not guilty" found "guilty".

**Cause.** `FieldJson` looked up no default for phrases.

**Fix.** It is the default of every text field, even one that names its other analyzers, as a run of OpenSearch showed. A stored index that has it and has never used it [stays as it was](../stored-analyzers-keep-their-reading.md).

**Test.** `AnalyzerSettingsTest.phrasesHaveADefault`.
