# Punctuation after an exclusion weakens it

**Found by** a tester, a model. Its case is `punctuation-after-an-exclusion-lets-a-takedown-take-what-it-excludes`.

**How it showed.** With a `whitespace` sub-field, `smith -"under seal".` found and deleted the sealed document. It was in no release.

**Cause.** The new parser joined the full stop to the excluded operand, so only documents with both were excluded.

**Fix.** What trails an excluded operand is a word of its group, as it was in 0.6.

**Test.** `SearchBoxTest.punctuationAfterAnExclusionIsNoConditionOfIt`.

**Cost.** A hit needs that sign where a field indexes it.
