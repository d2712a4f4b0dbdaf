# A fuzzy search misses a document whose spelling is edited meanwhile

**Found by** a tester, a model. Its case is `a-fuzzy-search-misses-a-document-whose-spelling-is-edited-meanwhile`.

**How it showed.** A document that was edited without pause among spellings that all match was missing from a third of the answers.

**Cause.** One round lists the terms that fit, and the ranking pins a later snapshot.

**Fix.** Still open, and only designed. Filters no longer have the gap. A scored word could carry a `Query.Fuzzy` of score 0 beside its list, but that walks each dictionary twice, and still ranks the document wrongly. The exact fix has a shard report a fitting term that the list lacks, and the search expand again.

**Test.** `PagesTest.aFuzzyWordFindsADocumentThatIsEditedAmongItsSpellings`, a known bug.

**Cost.** None.
