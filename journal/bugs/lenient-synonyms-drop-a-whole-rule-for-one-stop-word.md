# Lenient synonyms drop a whole rule for one stop word

**Found by** an outside tester, a model (case `lenient-synonyms-drop-a-whole-rule-for-one-stop-word`). With `irs, revenue service, bureau of revenue` behind `stop`, `irs` missed "Revenue Service".

**Cause.** A failure was caught around the whole rule.

**Fix.** `Synonyms.analyze` leaves out only the member, in [new definitions](../stored-analyzers-keep-their-reading.md).

**Test.** `AnalyzerSettingsTest.aLenientRuleKeepsItsSoundMembers`.
