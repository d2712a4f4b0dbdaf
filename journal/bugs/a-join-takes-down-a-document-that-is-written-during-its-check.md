# A join took down a document that was written during its check

**Found by** a developer, a model, by reading. A tester, a model, showed it for a reindex, in the case `a-reindexs-join-still-takes-down-a-put-acknowledged-during-its-check`.

**How it showed.** A request implied a join of two lineages. While it ran, a put of an id that the other lineage had taken down was acknowledged. The join then took that document down. A moment earlier the join would have been refused, and a moment later the put.

**Cause.** No other coordinator knew of the check. The gap also went on after the join, until the lineage was settled.

**Fix and cost.** [Pending joins](../pending-joins.md), for aliases, creations, reindexes and restores.

**Tests.** `AliasMoveTakedownsTest.aPutThatOverlapsTheJoinIsRefusedOrKept` and `aPutBetweenTheJoinAndItsSettlementIsRefusedOrKept`, which fail without `JoinGate`, and `theJoinOfADeadCoordinatorLapsesAndCannotBeMadeLate`.
