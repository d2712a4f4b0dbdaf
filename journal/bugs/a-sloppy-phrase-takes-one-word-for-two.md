# A sloppy phrase took one word for two

**Found by** a tester, a model, from a difference with OpenSearch.

**How it showed.** Under `keyword_repeat` and a stemmer, `"damages upon damages"~2` found "damages upon appeal".

**Cause.** Each reading was a phrase of its own. In `damages upon damag` no term repeats, so both took the one position that has them. `PhraseFinder` too kept positions apart only for one term.

**Fix.** In `PhraseFinder`, a repeated word and those that it is a choice among share no position. A sloppy phrase that repeats a choice is filtered by it, and keeps its score.

**Test.** `PagesTest.aSloppyPhraseNeedsAWordAsOftenAsItHasIt`.

**Cost.** Such a phrase is matched twice. An index from before 0.6 keeps the fault until it is reindexed, as it does [its other misses](../the-third-reading.md).
