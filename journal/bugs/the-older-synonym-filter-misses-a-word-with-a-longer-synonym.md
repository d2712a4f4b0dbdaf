# The filter `synonym` misses a word that has a longer synonym

**Open. Found by** a developer, a model, while testing [stop words before synonyms](a-phrase-misses-its-own-text-if-stop-precedes-synonyms.md).

**How it shows.** With `scotus, supreme court` in a `synonym` of the search analyzer alone, a query for all the words of "SCOTUS" misses that very text. `synonym_graph` finds it.

**Cause.** Lucene's older filter lays the readings over one another, so the query also wants "court". OpenSearch uses the same filter; this case was not run there.

**No fix has been tried.** Queries could use the graph filter where the field is indexed without these synonyms. Where it is indexed with them, phrases rely on the older positions.

**Test.** `OwnTextTest.theOlderFilterFindsAWordThatHasALongerSynonym`, a `@KnownBug`.
