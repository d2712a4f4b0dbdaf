# A briefly paused coordinator searches by the old mapping

**Open. Found by** an outside tester, a model. Its case is `a-briefly-paused-coordinator-searches-by-the-old-mapping-and-shows-embargoed-documents`. No fix has been tried.

**How it shows.** An alias hides `sealed: true`. While one coordinator is paused or cut off, a put brings that field for the first time. That coordinator's next search of the alias showed the document in 22 of 30 rounds, and was marked complete.

**Cause, as read.** The query is parsed by a mapping that lacks the field, so the filter excludes nothing. `NamedSearches.identities` later compares each index's id and filter, and not its mapping.

**Test.** None yet.
