# A scroll ends as complete when its alias gets another filter

**Found by** a tester, a model, as a lead with no case.

**How it showed.** The next page was an empty 200, where the manual says 404.

**Cause.** A scroll's id held the ids of its indices, and nothing of their filters.

**Fix.** `WalkTarget` holds a digest of the filters too, so a point in time ends likewise.

**Test.** `AliasFiltersTest.aScrollEndsOnceItsAliasHasAnotherFilter`

**Cost.** Up to six more bytes in an id.
