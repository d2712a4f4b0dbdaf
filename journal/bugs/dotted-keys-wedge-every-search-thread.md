# Keys of dots held every search thread for hours

Case: `dotted-keys-wedge-every-search-thread`. Found by the stress tester, a model.

**How it showed.** After searches with a `_source` filter had hit one document of 100 KB, no search was
complete until a restart.

**Cause.** For each key, the filter cut the whole path at every dot and tried each pattern on each piece,
within one step that could not be stopped.

**Fix.** `Glob` now reads a name one character at a time, and the filter keeps each pattern's state for each
level. So a key is read once for each pattern, in a GET too. A search's filter polls its account. Compiling
the paths takes time in proportion to their length, so that has a limit.

**Cost.** The paths are compiled for each job, and each key that is kept takes two small arrays. Not timed.

**Test.** `SourceFilterTest.deepKeysOfDotsAreReadOnce`, `GlobTest` and `SearchLimitsTableTest`.
