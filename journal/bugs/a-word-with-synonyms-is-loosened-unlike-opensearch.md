# A word with synonyms is loosened unlike in OpenSearch

**Found by** a tester, a model, as a lead, and then by 8,400 queries that were sent to both engines. With `car, auto`, `match_bool_prefix` for "car" found "automatic", and `fuzziness` found "cars". A lone word with longer synonyms escaped `minimum_should_match`.

**Cause.** These options were applied to the finished query, which no longer showed which terms were synonyms.

**Fix.** `TextQueries.matching` applies them part by part. Two differences stay, and are in the manual, since OpenSearch's way misses a document's own text: it ignores them for several forms of one word, and with `analyze_wildcard` it mixes the words of different synonyms.

Of the same tester's other leads, `word~1` with a decomposed accent and the unfolded `stop_words` of `more_like_this` were real, and are fixed. With `analyze_wildcard`, `war the*` finds "war" here and in OpenSearch's `query_string`, but nothing in its `simple_query_string`: that stays too. A connector's operand may lie between the words of another, which is what the manual's "words of its own" allows.

With `stop` after the synonyms, `of car` with a minimum of 2 found "car" here and nothing there. The first guess was that the stop word counts. It does not: Lucene builds a Boolean query for any choice among synonyms that is not at the first position, and a minimum applies to that. `car of` finds "car".

**Test.** `QueryTermsTest`.
