# Late facets brought back a taken-down value

A model suspected it from the console's code. A tester of fixes, a model, showed it in a browser behind a slow proxy.

**How it showed.** Two hits were taken down in a row, and the search after the first was answered last. Its facets
replaced the newer ones, and listed a value that only the second document had.

**Cause.** The hits were kept in the order of their requests, and the facets were not.

**Fix.** Facets older than those on the page are dropped. It costs nothing.

**Test.** `ConsoleFaultsTest.lateFacetsDoNotBringBackWhatWasTakenDownSince`, which failed before.
