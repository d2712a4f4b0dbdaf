# An external reindex back meets an old delete, and the swap back is refused

**Fixed.** Found by a tester, a model. Its case has the same name.

**How it showed.** An id was deleted with an external version, and put again with none after a swap. After a reindex back with `version_type=external` and `conflicts=proceed`, the swap back got 400. Nothing is lost, and a plain reindex clears it.

**Cause, by reading.** [The fix for an emptied copy](an-external-reindex-into-an-emptied-copy-copies-nothing.md) counts every conflict with a client's delete, even one that the source had before its put. That fix stays, since its bug lost every document.

**Fix.** Such a conflict does not count if the source had that delete, and a client has written the document there since (`Comparison.isWrittenOver`). The catch-up lists that write, and carries it.

**Test.** `ExternalVersionsTest.oneThatOnlyMeetsADeleteFromBeforeTheSwapHas`. **Cost.** None.
