# Any change of settings revises a stored search analyzer

**Found by** a tester, a model. The case is `any-change-of-settings-revises-a-stored-search-analyzer`.

**How it showed.** After an upgrade from 5c2822c0, setting `refresh_interval` made an index miss its own text.

**Cause.** Only the analyzers that index told which reading an index has, and every change read all fields again.

**Fix.** A `Reading` names the stored analyzers of queries that were read otherwise. Each keeps its reading, in new fields too, until it or one of its parts is sent. To give the whole index the old reading would have been simpler, but its synonyms could then be mended only by a reindex.

**Test.** `AnalyzerSettingsTest.checkQueries`, for each misread setting.
