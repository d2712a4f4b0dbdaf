# A slow put undid a later delete across a reindex and a swap

**Found by** the tester of the record, a model. An upload stalled for 15 s while its id was deleted and its index replaced. It got 201. Case: `a-slow-put-undoes-a-later-delete-across-a-reindex-and-swap`.

**Cause.** `SlowPuts` takes an id with no record for one that was never written. A copy, or an index that was created again, has no record of earlier deletes.

**Fix.** A slow put gets 429 if its name leads to another index than when its body began to lag. Copying every record of a deletion would have cost each reindex, and not covered an index that is created again.

**Cost.** A slow put that overlaps a swap or a rollover must be sent again.

**Test.** `ChangingNamesTest.aSlowPutOfAnAbsentIdIsRefusedIfItsAliasHasMoved`.
