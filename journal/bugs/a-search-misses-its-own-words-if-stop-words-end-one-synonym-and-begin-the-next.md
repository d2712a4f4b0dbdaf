# A search misses its own words if stop words end one synonym and begin the next

**Found by** a tester, a model. Its case is `a-search-misses-its-own-words-if-stop-words-end-one-synonym-and-begin-the-next`.

**How it showed.** With `pursuant to, in accordance with, under` before `stop`, a search for "in accordance with" missed its own text.

**Cause.** `TermGraph` guessed the readings from the tokens that were left, and took "pursuant" and "accordance" for one reading with a hole.

**Fix.** The text is also analyzed without the filters that drop words. In a choice where one reading ends with a dropped word and one begins with it, `BrokenSynonyms` stretches each token over the dropped ones of its own reading. Other choices are read as before.

**Test.** `FieldOptionsInSearchTest.equalSynonymsFindEachOtherThoughStopWordsEndOneAndBeginTheNext`

**Cost.** A query text that meets a synonym is analyzed once more, if a filter behind the synonyms may drop words.
