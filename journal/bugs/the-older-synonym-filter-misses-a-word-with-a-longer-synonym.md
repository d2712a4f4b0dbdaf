# The filter `synonym` missed a word that has a longer synonym

**Found by** a developer, a model, while testing [stop words before synonyms](a-phrase-misses-its-own-text-if-stop-precedes-synonyms.md).

**How it showed.** With `scotus, supreme court` in a `synonym` of the search analyzer alone, a query for all the words of "SCOTUS" missed that very text. `synonym_graph` found it.

**Cause.** Lucene's older filter lays the readings over one another, so the query also wanted "court". OpenSearch uses the same filter; this case was not run there.

**Fix.** For queries the older filter still does the matching, but puts in each longer synonym as one joined term, and `SidePaths` then gives its words positions of their own. No indexed term changes, and a text with no such synonym gives the same terms as before. The overlay stays where the index has it: in a field with one analyzer for both, and for words that the indexing analyzer puts in place of fewer (`scotus => supreme court`).

Swapping in the graph filter was the first idea. It was dropped unbuilt, since that filter renumbers the terms that an earlier one has stacked, such as `keyword_repeat`, which would have spoilt rules of single words.

**What failed.** A tester, a model, found two regressions. At first each reading was a phrase, as with the graph filter, so `heart attack` missed "an attack of the heart" (`a-match-with-the-older-synonym-filter-now-misses-texts-that-have-all-its-words`). Then there was a clause for each word of the shortest reading, so a `minimum_should_match` could not be met (`a-shorter-synonym-makes-a-match-with-a-minimum-miss-its-own-text`). `TextQueries.wordByWord` now makes one for each word of the text. Words that have a single one for a synonym stay a phrase, as they were.

**The same kind.** A `stop` behind either filter broke a reading whose first or last word it dropped, as in "the nine". `TermGraph` now mends those, also where the dropped word was all that held a choice together (the tester's `a-synonym-that-starts-with-a-stop-word-still-misses-its-own-text`).

**Cost.** A second table of the rules, made at the first query. A `match` for any word of "SCOTUS" no longer finds a text that only has "court".

**By rule, not by output.** The choice was first made for each output. So if the indexing analyzer lengthened one word to "supreme court" and the search analyzer made another an equal of that, the second was still laid over, and missed. `OlderSynonyms` now rebuilds the query's table rule by rule. The seeded test for that also showed that `intervals` missed a text under `a b => a b, x y z`: with no typed word left, it asked for as many clauses as the longest reading has.

A reading that lost its last word, beside one that lost its first, was [mended later](a-search-misses-its-own-words-if-stop-words-end-one-synonym-and-begin-the-next.md).

**Test.** `OwnTextTest`: `theOlderFilterFindsAWordThatHasALongerSynonym`, `eachOfSomeEqualsFindsAllOfThem`, `aTextIsFoundIfItWasIndexedWithSomeOfTheSynonyms`, `aTextIsFoundWhicheverOfTheRulesItWasIndexedWith`, `aTextIsFoundWhole`, and one for each of the tester's cases.
