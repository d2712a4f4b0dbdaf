# Merging a rollover's remapped indices undoes a redaction

**Found by** the tester of the swaps' fixes, a model. Case: `merging-a-rollovers-remapped-indices-undoes-a-redaction`.

**How it shows.** Put an id, roll over from a to b, put it redacted, and roll over to c. Replace b by a copy, and then a. Reindex the alias into one index and swap: the first text is served.

**Cause.** `NameGate.follow` put a replaced index behind every holder, older ones too. So each copy trailed the other, and the merge fell back on the order of creation. It also kept the first text if the copies had no alias, with `op_type: create`, and if the earlier index took another alias's writes.

**Fix.** A replaced index trails only the holders that served after it, and a copy inherits its source's place. `SourceOrder` sorts by that record first, and `create` goes from the latest to the earliest. Indices that served by turns have no order, so an id in which they differ is a conflict.

**Rejected.** One rank for each index. Any second alias that moves backwards would change it, and it cannot say that the order is unknown.

**Cost.** Sources that served by turns are read once more, whatever the query. Records from feature version 5 may show such turns where there were none.

**Tests.** `CopyHistoryTest.aMergeOfARolloversCopiesKeepsTheLaterText` and the four after it, and `RandomRolloverTest`.
