# A restore's stranded takedown outlives its hold

**Open. Found by** the developer of [holds](../pending-joins.md#holds), a model, by reading. It has been shown only in the simulator.

**How it shows.** A restore brings a takedown that is new to its lineage. It reaches one replica alone, which then goes away, and the bundle is not sent again. Once the hold has lapsed, a put of that id to a relative is acknowledged. The replica returns, and the document is taken down.

**Cause.** The settlement that ends a lapsed hold lists one fresh replica, and cannot see what only an absent one has.

**Why it is not fixed.** The hold would have to last until all three replicas are level. So would the settlement, and no alias could move in that lineage while a node is away. That was weighed and not built.

**Test.** `RestoredTakedownsTest.aTakedownThatAnAbsentReplicaAloneHasRemovesNoLaterPut`, marked `@KnownBug`.
