# A saved search that no longer fitted stopped all alerts, and then its own

**Found by** a tester, a model. A reviewer, a model, listed the first fix as a weakened promise.

**How it showed.** Save a `query_string` of 100 short prefixes and no `fields`, in an index with two fields. Add two text fields. The search now had over 256 prefixes, so every `percolate` that tried it got a 400. In 0.6 it gave no alert instead, in an answer that was not partial. A new field of numbers that fitted its pattern did the same.

| what to do with such a search | against it |
| --- | --- |
| Refuse the new fields | It takes reading every saved search at each new field, and one reader could block a load. |
| Give it as a hit with no slots | A stock program would send its reader a false alert. |
| Only name it in `_shards.failures`, as 0.6 did | Its reader gets no alerts, through no fault of theirs. |
| Read every search by only the documents' fields | Whether a stop word drops out depends on all the fields. |
| **Chosen:** read one that fails again, by the fields that the documents have and one of each other kind, without the limits of a search | It may come to 65,536 clauses, within the request's deadline. |

In that reading, a field that cannot hold the search's value matches nothing. The search was checked against all earlier fields when it was saved.

One that still fails stops no other. The answer is a 200 with `coverage.partial`, since an error would come at every try, and health names the search (`FailingSearches`). A client that has forbidden partial answers gets the 400. Only candidates are reported, so an alias's filter hides these as it does hits.

**Tests.** `PercolationTest.aSavedSearchStillRunsOnceItsIndexHasManyMoreFields`, `AliasFiltersTest.aSavedSearchThatCannotRunIsNamedAndStopsNoOther`.

**Cost.** Such a search is parsed twice for each request that it may match.
