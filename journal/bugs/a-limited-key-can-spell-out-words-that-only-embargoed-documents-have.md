# A limited key could spell out words that only hidden documents had

**Found by** the clients' tester, a model. Its case is `a-limited-key-can-spell-out-words-that-only-embargoed-documents-have`.

**How it showed.** A key could read only a filtered alias. The `sort` of a visible hit told whether any term had a given prefix, so the key learned hidden words letter by letter. Hidden terms also used up `max_expansions`, so a visible match was missed.

**Cause.** Prefixes and fuzzy words were expanded over the whole index, whatever the filter.

**Fix.** A query through a filter carries a `QueryDraft.Shown`, and the shards then choose terms only among the filter's matches. A filter's own fuzzy words are resolved in a round before. Hiding the cursor would not have done, since scores and misses tell the same. Such a search now runs its filter twice, and a data node of the last release still expands over everything.

**Test.** `AliasFiltersTest.hiddenWordsUseUpNoExpansions` and `aCursorCountsNoHiddenWordForAPrefix`; random filters in `AgainstBruteForceTest`.
