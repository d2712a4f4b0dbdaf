# A put of another routing replaced an acknowledged one (fixed)

**Found by** `SMALL` seed 702110, as `CONDITIONS_HOLD`. No release has this code.

1. A put with the routing `b` creates the id at C alone, and stalls.
2. A second put with `b` reads it there, so it changes no occupant. It stalls too.
3. A put with `a` reads at A and B that the id is absent, overtakes both, and says `created`.
4. The second arrives and is acknowledged, though the third has replaced it.

**The kind.** A write that changes no occupant counted as made just before whatever overtook it. For a routed put no such order exists, since it would have got the other a 409.

**The fix.** Replicas note every routed put, as they do one with a higher external number, and a put of another routing is its rival. It then begins afresh and gets 409, or gets 500. Puts with no routing are as before.

**Test.** `OvertakenWritesTest#aPutIsNotAcknowledgedOnceOneOfAnotherRoutingHasOvertakenIt` failed before, in a young view and in an old one.
