# A search of a pattern lost its inner hits

**Found by** a developer, a model, reading the code. It was in no release.

**How it showed.** By the code, a `collapse` over a pattern of indices had no `inner_hits`.

**Cause.** `OpenEndedSearches` wraps the plan's searches, and `InnerHitSearches.findingsOf` looked only at the outermost.

**Fix.** It looks inside that wrapper.

**Test.** `PagesTest.aPatternOfIndicesKeepsInnerHits`.
