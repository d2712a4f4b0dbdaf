# A repair with no room blocked a drain

**Found by** a developer, a model, from a storage tester's lead. It was shown in tests of the replica and of the real index, and not on a cluster.

**How it showed.** A node could not salvage its damaged shards, since something else had filled its disk. It was drained, and never dropped them.

**Causes.** `Shelving` makes one change at a time, and tried the failing one for ever. And a salvage that was larger than the write buffers never failed: it filled them and waited, so the puts of the node's other shards had to wait too.

**Fix.** Between two tries, creating shards gives way to dropping any. A salvage asks for a checkpoint whenever the buffers might no longer fit the disk, and fails with it.

**Cost.** On a nearly full disk a salvage writes smaller segments.

**Tests.** `MoveTest.aNodeThatHasNoRoomToRepairItsShardsCanBeDrained` and `SalvageRoomTest.aSalvageWithNoRoomFailsInsteadOfWaitingAndSucceedsOnceThereIsSome`. Both failed first.
The second was made larger after the fix, since its first buffers were smaller than one batch, which no node's are. It was then seen to fail without the fix again.
