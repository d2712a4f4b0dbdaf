# A dry run looks for values that are not yet indexed only in its first matches

**Found by** a developer, a model, in the code.

**How it showed.** With such a value past the first 10,000 matches, a dry run counted a document that the job then left alone.

**Fix.** `DryRun` pages through all the matches that the job would reach, for as long as its client waits.

**Test.** `AliasFiltersTest.aDryRunLooksAtEveryMatchForSuchAField`.

**Cost.** It reads the version of every match, but only while the query excludes by a field that some documents may hold unindexed.
