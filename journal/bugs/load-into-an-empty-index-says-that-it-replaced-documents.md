# `load` into an empty index says that it replaced documents

**Found by** the clients' tester, a model. Its case is `load-into-an-empty-index-says-that-it-replaced-documents`.

**How it shows.** The summary says so after two replicas have paused for 25 s. The data is right.

**Cause.** `BulkSender.attempt` repeats an item after a 500, and takes its own first try for an earlier document.

**Fix.** `updated` after a 500 proves nothing, so the summary counts those records apart, as not known to be new.

**Test.** `LoadTest.itsOwnFirstTryIsNoDocumentThatWasThere`.
