# A search box ignores synonyms of several words

**Found by** an outside tester, a model. Its case is `search-box-ignores-synonyms-of-several-words-and-misses-the-very-text`.

**How it shows.** With the rule `supreme court => scotus`, the text `supreme court ruled` does not even find a document of those very words. `match` does.

**Cause.** `QueryString` splits at whitespace in every `WordMode` but `STANDARD`, so the analyzer never sees two words together.

**Fix.** Words are still read one by one, since each may be in another field. `JointWords` then finds those of a row that a field's analyzer takes together, and lets their joint query stand for each of them.
It compares the terms with and without a cut. Tokens' offsets would miss a rule such as `a b => c d`, and the list of synonyms would miss character filters. The cost is some more analysis for each word, in fields with a custom analyzer.

**Test.** `SearchBoxPropertiesTest.matchesDependOnTheDocumentAlone` and `onlyWordsInARowMakeASynonym`.
