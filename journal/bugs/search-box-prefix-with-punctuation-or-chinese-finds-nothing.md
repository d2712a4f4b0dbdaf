# A prefix with punctuation, or in Chinese, found nothing in the search box

Case: `search-box-prefix-with-punctuation-or-chinese-finds-nothing`. Found by the tester of the clients, a model.

**How it showed.** `§1983`, `AT&T` and `東京` found their documents. `§198*`, `AT&T*`, `東京*` and `title:anti-tru*` found nothing, in complete answers.

**Cause.** The box cut a prefix by a pattern of its own, only at hyphens and slashes, and not in a named field. No indexed term starts with the rest.

**Fix.** For each text field the index's own tokenizer finds the last word. The words before it are required, and the last is a prefix. It also matches as a whole word, since `running*` and `court's*` missed their stemmed terms in the same way. A keyword's prefix stays whole.
`analyze_wildcard` was not used: it stems the prefix, and drops one that is a stop word, so `the*` would miss "theft".

**Cost.** The parts of `anti-tru*` must be in one field, as those of `anti-trust` must. A wildcard inside a word with punctuation is still not cut. `query_string` is unchanged.

**Tests.** `SearchBoxTest.aPrefixIsCutIntoWordsAsTheTextWas` and `aKeywordsPrefixIsNotCut`.
