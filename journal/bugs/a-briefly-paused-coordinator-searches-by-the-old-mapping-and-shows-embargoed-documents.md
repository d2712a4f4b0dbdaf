# A briefly paused coordinator searched by the old mapping, and showed embargoed documents

Found by an outside tester, a model, on 5c2822c0. Its case is `a-briefly-paused-coordinator-searches-by-the-old-mapping-and-shows-embargoed-documents`.

**How it showed.** A put added the field `sealed` while a coordinator was paused. That coordinator's next search showed the document through an alias that excludes `sealed: true` in 22 of 30 rounds, and missed it by that field in 14.

**Cause.** The search was parsed by the old mapping, where the field matches nothing. Its read of the marks then brought the new catalog, but `NamedSearches` compared only the indices' ids and filters.

**Fix.** It compares the mappings too, and plans again if they differ. It does so only until the request has had one complete answer, since the node then knows every field that is older than the request. To compare on every try could starve searches while a load adds fields.

**Cost.** A search that overlaps a change of its index's mapping runs twice.

**Test.** `ChangingNamesTest.aSearchIsPlannedAgainIfItsCoordinatorHadMissedAField`.

[A coordinator that cannot reach the controllers](a-coordinator-goes-by-outdated-names.md) is of the same kind.
