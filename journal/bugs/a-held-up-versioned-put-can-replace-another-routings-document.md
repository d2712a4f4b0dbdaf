# A held-up versioned put can replace another routing's document

**Open. Found by** a tester, a model, in one of 6,000 fresh `SMALL` seeds (731003379).

**How it showed.** A put with an external version and routing `b` was held up on its way to the replicas, and got 500. A put with routing `a` and no version then created the id, and was acknowledged. The first arrived, and replaced it.

**Cause.** A routing is checked in the first round, and a replica turns no change away. The higher number wins, as [the promises](../../docs/promises.md) allow after a 500. The simulation's oracle demands more, so a rare seed fails `CONDITIONS_HOLD`.

**Test.** `OverlappingWritesTest.aHeldUpPutWithAVersionLeavesAnotherRoutingsDocument`, which is expected to fail.
