# A word list with commas is taken as one word

**Open. Found by** an outside tester, a model. Its case is `a-word-list-with-commas-is-taken-as-one-word`. No fix has been tried.

**How it shows.** `"stem_exclusion": "damages,securities"` is accepted and protects neither word. So it is with `stopwords`, `keywords` and `articles`.

**Cause, as read.** `PartSettings.texts` does not split a string.

**Test.** `OpenBugsTest.aWordListIsSplitAtCommas`, which is expected to fail.
