# A fuzzy search misses a document whose spelling is edited meanwhile

**Found by** a tester, a model. Its case is `a-fuzzy-search-misses-a-document-whose-spelling-is-edited-meanwhile`.

**How it showed.** A document that was edited without pause among spellings that all match was missing from a third of the answers.

**Cause.** One round lists the terms that fit, and the ranking pins a later snapshot.

**Fix.** Each shard completes the list in the snapshot that it ranks. See [the design](../reads-across-changes.md#lists-of-terms).

**Tests.** `PagesTest.aFuzzyWordFindsADocumentThatIsEditedAmongItsSpellings`, `HiddenDocumentsTest.aDocumentStaysInViewWhileItGainsSpellingsAndFields`, and `AgainstBruteForceTest`.

**Cost.** A shard walks its dictionaries once more for such a word. The gap stays until every node is upgraded.
