# Jobs and filters skip the limits on analysis

**Found by** a developer, a model, from a lead.

**How it showed.** A word of 2,000 `y`s under `porter_stem` got a 400 from `_search`, but was stemmed for `_delete_by_query`, a reindex's query and a new alias's filter. That alias then refused every read. No `timeout` ended a job's analysis either.

**Cause.** The limits hold only inside `Rescans.charged` and `AnalysisDeadline.within`, and those requests parsed outside them.

**Fix.** `Matches.in` has both, and `AliasFilters` the first. A filter is short enough to need no deadline.

**Test.** `AliasFiltersTest.jobsAndFiltersHaveTheLimitsOfASearchOnAnalysis`.

**Cost.** None.
