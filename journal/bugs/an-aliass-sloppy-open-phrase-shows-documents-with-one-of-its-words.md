# An alias's sloppy open phrase shows documents with one of its words

**Found by** a tester, a model. Its case is `an-aliass-sloppy-open-phrase-shows-documents-with-one-of-its-words`.

**How it showed.** A filter for "public publ" with a slop showed a document with a lone "public". No release had this.

**Cause.** The ending became a wildcard, and `PhraseFinder` keeps only equal words on distinct positions. A search for such a phrase with many synonyms had the same fault in its list of endings.

**Fix.** `ProximityRule.withExpandedWords` makes each term that the phrase also names a choice of its own, apart from the other endings.

**Test.** `AliasFiltersTest.theEndingOfASloppyPhraseNeedsAWordOfItsOwn`

**Cost.** Such a phrase has up to two more words for each term that its ending fits.
