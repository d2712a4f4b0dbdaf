# A receipt gives a time of erasure at which a member still served the text

**Found by** a tester, a model. The case has this file's name.

**How it showed.** A receipt was closed, and an index that still had the document then joined the lineage. That index was deleted before its own erasure, and the signed receipt showed the first time again, for good. The text was gone by then. If both indices had closed receipts before the join, deleting the one with the later time brought the earlier back.

**Cause.** Only `ReceiptAmender` wrote the later time, when the newcomer's replicas reported the id as clean. A deleted member never does, and after its purge it no longer counted.

**Fix.** Before a deleted member is dropped, the settlement looks at each closed receipt that does not name it (`DepartingMembers`). If that member has erased, the receipt takes in its shards and its time. Otherwise the stored receipt is [reopened](../stored-erasure.md#a-member-that-is-deleted), and is closed again like any other, after the purge.

**Tests.** `ErasureAmongIndicesTest.aMemberThatJoinsWithTheTextAndIsDeletedMovesTheTimeOn` and the three after it, and `ReopenedReceiptsTest`.

**Cost.** Deleting one of several members lists the others' takedowns once more, and writes those that do not name it. A reopened receipt is null until the next pass of erasure. Until an upgrade from 0.6 has ended, none is reopened.
