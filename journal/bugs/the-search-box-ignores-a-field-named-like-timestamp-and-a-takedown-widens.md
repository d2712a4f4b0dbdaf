# The search box ignores a field named like `@timestamp`

**Found by** a tester, a model. Its case is `the-search-box-ignores-a-field-named-like-timestamp-and-a-takedown-widens`.

**How it showed.** `smith -@timestamp:2021` excluded nothing, in a search, a filter and a takedown.

**Cause.** The box knew a name by its spelling, and searched any other token as a word.

**Fix.** It looks a name up in the mapping first. An unknown name with such signs stays text in a search, and is reported as missing.

**Test.** `DroppedClausesTest.aSearchBoxKnowsEveryNameOfTheMapping`

**Cost.** None.
