# A reindex back fails for good once an id has changed its routing

**Found by** a tester, a model. Case: `a-reindex-back-fails-for-good-once-an-id-has-changed-its-routing`.

**How it showed.** After an id had changed its routing, a reindex into the retired index got 409 each time, and barred the swap back.

**Cause.** `ReindexRule` excused another routing only in a document that the source had supplied.

**Fix.** It uses the swap's test, `Comparison.hasBeenInSource`.

**Test.** `RoutedCopiesTest.soDoesAReindexBack`.

**Cost.** None.
