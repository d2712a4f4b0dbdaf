# A filtered alias ranked fuzzy words by mixed statistics

**Found by** a tester of the fixes, a model. Its case is `a-filtered-alias-ranks-fuzzy-words-by-mixed-statistics`.

**How it showed.** A word in 201 of 203 documents scored 2.233 through an alias, and 0.006 on the index with the same filter.

**Cause.** Since hidden words were kept out of expansions, a term's holders were counted among the filter's matches, and weighed against the whole index.

**Fix.** Terms are still chosen among the matches. One more round then counts the chosen ones in the whole index. The expansion cannot do that itself, since a node that shows no holder of a term does not report it. Only a scored search with a fuzzy word or a phrase prefix through a filter pays for the round.

**Test.** `AliasFiltersTest.aShownWordIsScoredByAllItsHolders`.
