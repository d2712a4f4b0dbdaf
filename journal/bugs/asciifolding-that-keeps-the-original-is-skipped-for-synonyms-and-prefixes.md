# `asciifolding` with `preserve_original` is skipped for synonyms and prefixes

**Found by** an outside tester, a model (case `asciifolding-that-keeps-the-original-is-skipped-for-synonyms-and-prefixes`). `muño*` missed "Munoz", and `koln` missed its synonym.

**Cause.** Pieces of words and rules of synonyms skipped every filter that adds terms.

**Fix.** Such a `Part` may have a plain stand-in. Pieces always use it, and rules do in [new definitions](../stored-analyzers-keep-their-reading.md).

**Test.** `QueryTermsTest.foldingThatKeepsTheOriginalFoldsPieces`, `AnalyzerSettingsTest.rulesGoThroughFoldingThatKeepsTheOriginal`.
