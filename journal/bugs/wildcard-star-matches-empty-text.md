# The wildcard `*` matches text that has no word

**Found by** an outside tester, a model (case `wildcard-star-matches-empty-text`). `wildcard: *` and an empty `prefix` matched a text with no word.

**Cause.** The pattern was turned into `exists`.

**Fix.** Only a keyword's is. On a text it now reads the field's terms, as `?*` does, and costs as much. `field:*` in a query string still means `exists`.

**Test.** `QueryTermsTest.aStarNeedsAWord`.
