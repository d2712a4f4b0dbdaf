# An `_msearch` with `top_hits` gets 429 for ever on an idle cluster

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** On a heap of 1,280 MB, four of eight searches with 10,000 `terms` and a `top_hits` get 429, at every try. 0.6 answered them.

**Cause.** `SearchRequest.weight` charges 32 more copies of the query to any search with `top_hits`, even with one bucket, and the charge is kept until the whole `_msearch` has ended.

**Test.** `SearchParserTest.oneTopHitsWeighsAboutOneMoreSearch` is expected to fail. No fix has been tried yet.
