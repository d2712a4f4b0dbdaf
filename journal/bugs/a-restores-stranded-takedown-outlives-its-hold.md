# A restore's stranded takedown outlived its hold

**Found by** the developer of [holds](../pending-joins.md#holds), a model, by reading. It has been shown only in the simulator.

**How it shows.** A restore brings a takedown that is new to its lineage. It reaches one replica alone, which then goes away, and the bundle is not sent again. Once the hold has lapsed, a put of that id to a relative is acknowledged. The replica returns, and the document is taken down.

**Cause.** The settlement that ends a lapsed hold lists one fresh replica, and cannot see what only an absent one has.

**Fix.** A takedown that the relatives lack is [staged](../staged-takedowns.md) outside their lineage, which it joins only once all are acknowledged.

**Cost.** Each such takedown is written twice. One that an earlier release has already stranded still spreads.

**Tests.** `RestoredTakedownsTest.aTakedownThatAnAbsentReplicaAloneHasRemovesNoLaterPut`, and `RestoreSequencesTest`.
