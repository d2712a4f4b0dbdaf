# A search box drops a word that any one field stops

**Open. Found by** an outside tester, a model. Its case is `search-box-drops-a-word-that-any-other-field-stops`. No fix has been tried.

**How it shows.** An unused `german` field makes "war" a stop word for all fields: `war OR flood` misses "war crimes", and `crimes -war` returns it.

**Cause, as read.** `QueryString.getFieldQuery` drops the word once `Fields.mayOmit` finds a field that omits it. That suits a required word, but no alternative or exclusion.

**Test.** `OpenBugsTest.aSearchBoxExcludesAWordThatAnotherFieldStops`, which is expected to fail.
