# A phrase missed its own text if `stop` preceded synonyms

**Found by** a developer, a model, and listed as a known issue. It has no script. OpenSearch has the same fault.

**How it showed.** With synonyms only in the search analyzer, "mayor of Cologne" did not find those very words.

**Cause.** Lucene's filters of synonyms number a match's terms anew, and so close the gaps that stop words have left before and within it. The index keeps those gaps.

**Fix.** If a query's text has a synonym, the filters before the synonyms run over it once more, and each token notes the gap before it. `TermGraph` then gives a reading both with the gaps and without, since an index whose own analyzer has the synonyms lacks them. No indexed term changes. Filling the gaps with stand-in terms was not tried: it would change what is indexed, and keep a rule such as `court appeals` from matching "court of appeals".

**Cost.** Such a text is analyzed twice, and such a phrase has up to twice the terms, which count towards the query's limit.

**Test.** `OwnTextTest.aSynonymAfterAStopWordKeepsItsText`. `aTextIsFoundWhole` no longer leaves these analyzers out.
