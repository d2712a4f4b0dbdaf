# A join takes down a document that is written during its check

**Open. Found by** a developer, a model, by reading. It has no script.

**How it shows.** A request implies a join of two lineages. While it runs, a put of an id that the other lineage has taken down is acknowledged. The join then takes that document down. A moment earlier the join would have been refused, and a moment later the put.

**Cause.** `JoinCheck` does not pause writes.

**What would fix it.** A second check only narrows the gap. The catalog needs a pending join, in a new view, under which puts also consult the other lineage's takedowns, and which lapses if its coordinator dies. That has not been tried.

**Test.** `AliasMoveTakedownsTest.aPutThatOverlapsTheJoinIsRefusedOrKept`, marked `@KnownBug`.
