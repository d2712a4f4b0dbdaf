# An `_msearch` of date lists within filters kills the coordinator

**Found by** the stress tester, a model. Case: `an-msearch-of-date-lists-within-filters-kills-the-coordinator`.

**How it showed.** 40 searches in 270 KB ended a coordinator of 1,280 MB.

**Cause.** A list of dates is built again for each filter around it. It was priced at a quarter of its heap, and only against its own search's limit.

**Fix.** A key costs 120 bytes, and a search's lists are part of the weight that it takes from the coordinator's room.

**Cost.** 961 filters around 1,300 dates now get the 400 for over 32 MiB.

**Test.** `SearchParserTest.aSearchWeighsAsMuchAsTheDateListsThatItsFiltersHold`.
