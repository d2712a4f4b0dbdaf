# The top hits of a missing bucket leave out texts with no words

**Found by** a tester, a model. Its case is `top-hits-of-a-missing-bucket-leave-out-texts-with-no-words`.

**How it showed.** The bucket counted two and found one, so the search got 429 on an idle index.

**Cause.** The count went by terms, and the hits by `exists`.

**Fix.** For a text, the bucket's filter is that it has no term.

**Test.** `FieldOptionsInSearchTest.theTopHitsOfTheMissingBucketHaveTextsWithNoWords`

**Cost.** That bucket's search reads all the field's postings.
