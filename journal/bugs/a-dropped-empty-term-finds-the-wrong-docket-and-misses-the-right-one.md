# A dropped empty term found the wrong docket, and missed the right one

Found by a tester, a model, on 622e13dd.

**How it showed.** With an analyzer that strips leading zeros, the phrase `1:00-cv-00456` also found `1:21-cv-00456`, and `00-cv-456` found neither.

**Cause.** `ChainAnalyzer` dropped every empty term, which left a gap that any word filled.

**Fix.** In [the third reading](../the-third-reading.md) an empty term is indexed and searched like any other, as in OpenSearch, whichever filter made it. The filter `folded` passes it on.

**Cost.** An older index needs a reindex. To drop such terms, end the analyzer with `length`.

**Test.** `SpellingsTest.anEmptyTermHoldsItsPlace`, `ReleasedAnalyzersTest`.
