# A put that got 500 gets past an alias that excludes by a late field

**Found by** a tester, a model. Case: `a-put-that-got-500-gets-past-an-alias-that-excludes-by-a-late-field`.

**How it showed.** A put was on an absent replica alone while its field was mapped and `_update_by_query` ran. It then spread unindexed, and an alias that excludes by the field showed it.

**Cause.** `WholeUpdate`, `LateFieldSettlement` and `InheritedFields` took a majority's word that no such document was left.

**Fix.** All three pass [the gate](../hearing-every-replica.md) first. The job still updates what it finds, and then fails with the node's name.

**Test.** `AbsentReplicaTest` and `StrandedWritesTest`. The mutant is `gate-hears-a-majority`.

**Cost.** Fields stay late while a replica is away. An alias of an index from release 0.5 whose fields have yet to be checked gets 503 meanwhile.
