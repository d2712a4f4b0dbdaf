# A truncated word misses its own text in a `cjk` field

**Found by** a tester, a model. Its case is `a-truncated-word-misses-its-own-text-in-a-cjk-field`.

**How it showed.** `東京都*` did not find 東京都知事, nor `北京*学` 北京大学.

**Cause.** The text was cut where its last pair of characters starts, which is inside the pair before. No term is as long as a pattern of several characters.

**Fix.** Where terms overlap, `TypedTerms` asks for all the terms of the prefix. In a script without spaces it asks for each piece between the wildcards.

**Test.** `SearchBoxTest.aTruncatedWordFindsItsTextWhereTermsOverlap`.

**Cost.** Those pieces may stand anywhere in the field, as the terms of a plain word may.
