# A search box ignores synonyms of several words

**Open. Found by** an outside tester, a model. Its case is `search-box-ignores-synonyms-of-several-words-and-misses-the-very-text`. No fix has been tried.

**How it shows.** With the rule `supreme court => scotus`, the text `supreme court ruled` does not even find a document of those very words. `match` does.

**Cause, as read.** `QueryString` splits at whitespace in every `WordMode` but `STANDARD`, so the analyzer never sees two words together.

**Test.** `OpenBugsTest.aSearchBoxUsesSynonymsOfSeveralWords`, which is expected to fail.
