# A held-up versioned put could replace another routing's document

**Fixed. Found by** a tester, a model, in one of 6,000 fresh `SMALL` seeds (731003379).

**How it showed.** A put with an external version and routing `b` got 500. A put with routing `a` and no version then created the id, and was acknowledged. The first arrived, and replaced it.

**Cause.** A routing is checked in the first round, and a replica turns no change away, so the higher number wins. Replicas that remember the first put's claim make the second wait, which cured the seed.
But claims are in memory. If the first put is stored on one replica alone, that one is cut off, and the other that cleared it restarts, nobody who answers knows of it.

| option | against it |
| --- | --- |
| Store each claim | An fsync in the first round of every creation |
| Give the second put a new epoch, so that it ranks above what is stranded | If it is stranded itself, it overrides writes that begin after its 500. That needs no collision of ids. |
| First store a deletion record with the put's number | The retry of a put that got 500 would get 409. |
| **A seat that has restarted clears no new routing until it has caught up with both peers** | Chosen. It is the briefing that readers already use. |

**Cost.** None while the three reach each other. If one replica restarts while another is away, a put that gives an id its routing gets 429 until that one returns or is replaced. Other writes go on.
A claim can also be dropped for room, but only after 65,536 later ones that never ended, all while the put stays stranded.

**Test.** `OverlappingWritesTest.aStrandedPutWithAVersionLeavesAnotherRoutingsDocument`.
