# Merging a rollover's remapped indices undoes a redaction

**Open. Found by** the tester of the swaps' fixes, a model. Case: `merging-a-rollovers-remapped-indices-undoes-a-redaction`. No fix has been tried.

**How it shows.** Put an id, roll over from a to b, put it redacted, and roll over to c. Replace b by a copy, and then a. Reindex the alias into one index and swap: the first text is served.

**Cause, as read.** `NameGate.follow` adds a succession from a replaced index to every holder, older ones too. So each copy trails the other, and `Reindex.inOrderOfService` falls back on the order of creation.

**Test.** `CopyHistoryTest.aMergeOfARolloversCopiesKeepsTheLaterText`, marked `@KnownBug`.
