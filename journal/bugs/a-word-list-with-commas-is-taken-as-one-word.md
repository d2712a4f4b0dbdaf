# A word list with commas is taken as one word

**Found by** an outside tester, a model (case `a-word-list-with-commas-is-taken-as-one-word`). `"stem_exclusion": "damages,securities"` did nothing.

**Cause.** A text was a list of one. So it was with nine options.

**Fix.** `Revision` stores such a list as an array, in [new definitions](../stored-analyzers-keep-their-reading.md). A single rule of `synonyms` is not cut, since that would make nothing of it.

**Test.** `AnalyzerSettingsTest.aListInOneTextIsCutAtCommas`.
