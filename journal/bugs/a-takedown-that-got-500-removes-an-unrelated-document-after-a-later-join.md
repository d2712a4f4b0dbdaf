# A takedown that got 500 removes an unrelated document after a later join

**Found by** a tester, a model. Case: `a-takedown-that-got-500-removes-an-unrelated-document-after-a-later-join`.

**How it showed.** A takedown was on one absent replica alone. An alias moved to an unrelated index with the same id, which lost its document for good when the replica returned.

**Cause.** `JoinCheck` listed the takedowns of one replica.

**Fix.** It first passes [the gate](../hearing-every-replica.md) on each side whose takedowns could meet a document, even an empty one.

**Test.** `StrandedWritesTest`, with each replica crashed, paused, cut off or on a stalled disk. The mutant is `join-hears-a-majority`.

**Cost.** A first reindex, a move to an unrelated index and a restore that joins get 503 while a replica of such a side is away. `_lineage` still joins at once.
