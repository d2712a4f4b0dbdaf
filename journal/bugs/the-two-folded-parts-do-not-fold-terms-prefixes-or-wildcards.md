# The two `folded` parts do not fold terms, prefixes or wildcards

**Found by** an outside tester, a model (case `the-two-folded-parts-do-not-fold-terms-prefixes-or-wildcards`). Under the legal mapping, `term` `Miranda` found nothing.

**Cause.** Queries were folded only if the field named the built-in analyzer. An analyzer defined with `"type": "folded"` had the same fault.

**Fix.** `TermSpelling` spells every term, prefix, pattern, fuzzy word and bound, and goes by the analyzer that is built. Of a chain it takes the two folded parts and the filters of case. Taking all filters of letters was rejected: a `mapping` or `german_normalization` may change a term that is already in its indexed form. It also escapes what comes out, since a normalizer could turn a letter into a wildcard, and skipped an escaped star.

**Test.** `QueryTermsTest.everyWayOfFoldingFoldsEveryQuery`.
