# A Java character class in an analyzer is accepted and misread

**Open. Found by** an outside tester, a model. Its case is `a-java-character-class-in-an-analyzer-is-accepted-and-misread`. No fix has been tried.

**How it shows.** A `pattern_replace` of `[\W&&[^\s]]` should drop signs, but `21cv88` does not find "21-cv-88".

**Cause, as inferred.** `LinearPattern` gives the pattern to RE2, where `&&` and an inner `[` are plain characters. A refusal would do.

**Test.** `OpenBugsTest.aCharacterClassThatOnlyJavaReadsIsRefused`, which is expected to fail.
