# `load` into an empty index says that it replaced documents

**Open. Found by** the clients' tester, a model. Its case is `load-into-an-empty-index-says-that-it-replaced-documents`. No fix has been tried.

**How it shows.** The summary says so after two replicas have paused for 25 s. The data is right.

**Cause, as read.** `BulkSender.attempt` repeats an item after a 500, and takes its own first try for an earlier document.

**Test.** None yet.
