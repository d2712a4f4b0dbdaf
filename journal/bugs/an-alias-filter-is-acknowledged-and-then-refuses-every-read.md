# A filter is acknowledged, and then refuses every read

**Found by** a tester, a model. Its case is `an-alias-filter-is-acknowledged-and-then-refuses-every-read`.

**How it showed.** A filter that excluded by a late field got 200, and each read of its alias then 400. A dry run listed a document that its job refused.

**Cause.** Adding a filter made only some of the checks of a read, and a dry run none for late fields.

**Fix.** Adding one now calls what a read calls. `DryRun` gives the refusal of the job if any of the first 10,000 matches would get it.

**Test.** `AliasFiltersTest.aFilterThatWouldRefuseEveryReadIsRefusedAndTheOldOneStays` and `aFieldThatIsMappedLateExcludesEarlierDocumentsToo`

**Cost.** A dry run that excludes by a late field reads up to 10,000 documents.
