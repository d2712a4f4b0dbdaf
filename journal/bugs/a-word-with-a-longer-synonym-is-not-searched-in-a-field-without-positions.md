# A word with a longer synonym is not searched in a field without positions

**Found by** a tester, a model. Its case is `a-word-with-a-longer-synonym-is-not-searched-in-a-field-without-positions`.

**How it showed.** With `foia, open records`, a search for `foia` missed that very word in a field with `"index_options": "docs"`.

**Cause.** The synonym became a phrase, and the whole field was dropped for it.

**Fix.** `TextQueries` asks such a field for the words of each reading.

**Test.** `FieldOptionsInSearchTest.aFieldWithoutPositionsTakesTheWordsOfALongerSynonym`

**Cost.** None.
