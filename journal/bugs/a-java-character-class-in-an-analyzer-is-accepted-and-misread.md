# A Java character class in an analyzer is accepted and misread

**Found by** an outside tester, a model (case `a-java-character-class-in-an-analyzer-is-accepted-and-misread`). `[\W&&[^\s]]` matched nothing that it should.

**Cause.** To RE2, `&&` and an inner `[` are plain characters. A comparison with OpenSearch showed two more: `(?U)` is another flag there, and `$10` was read as `$1` and a zero.

**Fix.** `JavaClasses` asks Java for such a class's members, and gives RE2 the ranges, in [new definitions](../stored-analyzers-keep-their-reading.md). A refusal would have been shorter, but then a backup or a template with such a pattern could no longer make its index.

**Test.** `JavaClassesTest`, which compares random classes with Java, and `AnalyzerSettingsTest`.
